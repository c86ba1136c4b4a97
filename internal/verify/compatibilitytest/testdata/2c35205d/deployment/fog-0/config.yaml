format_version: 1
deployment: deployment.yaml
tls:
  ca: ca.pem
  certificate: certificate.pem
  key: key.pem
node: 0
secrets: secrets.pem
data_directory: data
rpc_listen: 127.0.89.20:7400
metrics_listen: 127.0.89.20:7401
meter_listen: 127.0.89.20:7400
centers:
  - 127.0.89.10:7410
