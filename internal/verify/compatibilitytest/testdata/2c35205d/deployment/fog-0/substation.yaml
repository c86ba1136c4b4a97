format_version: 1
node: 0
name: north
failure_domain: north
meter_address: 127.0.89.20:7400
rpc_address: 127.0.89.20:7400
metrics_address: 127.0.89.20:7401
