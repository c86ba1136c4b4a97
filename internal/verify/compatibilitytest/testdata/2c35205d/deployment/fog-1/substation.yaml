format_version: 1
node: 1
name: south
failure_domain: south
meter_address: 127.0.89.21:7400
rpc_address: 127.0.89.21:7400
metrics_address: 127.0.89.21:7401
