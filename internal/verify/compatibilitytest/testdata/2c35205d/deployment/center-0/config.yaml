format_version: 1
deployment: deployment.yaml
tls:
  ca: ca.pem
  certificate: certificate.pem
  key: key.pem
node: 0
secrets: secrets.pem
data_directory: data
rpc_listen: 127.0.89.10:7410
metrics_listen: 127.0.89.10:7411
api_listen: 127.0.89.10:7412
peers:
  0: 127.0.89.10:7410
