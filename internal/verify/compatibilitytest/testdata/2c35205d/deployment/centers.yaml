format_version: 1
centers:
  - node: 0
    rpc_address: 127.0.89.10:7410
    api_address: 127.0.89.10:7412
    metrics_address: 127.0.89.10:7411
