format_version: 1
node: 2
name: east
failure_domain: east
meter_address: 127.0.89.22:7400
rpc_address: 127.0.89.22:7400
metrics_address: 127.0.89.22:7401
