# A center node's config.yaml. Relative paths start at this file's directory.
format_version: 1
# Public constants of the deployment: its ID, timing and public keys.
deployment: deployment.yaml
# Reread at each handshake, so a rotation needs no restart.
tls:
  ca: ca.pem
  certificate: certificate.pem
  key: key.pem
# Must match the certificate.
node: 0
# The keys that all center nodes share.
secrets: secrets.pem
data_directory: data
# For center nodes, fog nodes and operators.
rpc_listen: center-0.example.net:7410
# Plain HTTP: /metrics, /healthz and /readyz. Empty disables it.
metrics_listen: center-0.example.net:7411
# HTTPS: the totals API and the dashboard.
api_listen: center-0.example.net:7412
# Every center node, this one included.
peers:
  0: center-0.example.net:7410
  1: center-1.example.net:7410
  2: center-2.example.net:7410
  3: center-3.example.net:7410
  4: center-4.example.net:7410
  5: center-5.example.net:7410
