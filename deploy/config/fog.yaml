# A fog node's config.yaml. Relative paths start at this file's directory.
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
secrets: secrets.pem
data_directory: data
# TCP, for the other fog nodes.
rpc_listen: 192.0.2.1:7400
# UDP, for meters. Behind NAT, this differs from the address that meters use.
meter_listen: 192.0.2.1:7400
# Plain HTTP: /metrics, /healthz and /readyz. Empty disables it.
metrics_listen: 192.0.2.1:7401
# The rpc_listen address of each center node.
centers:
  - center-0.example.net:7410
  - center-1.example.net:7410
  - center-2.example.net:7410
  - center-3.example.net:7410
  - center-4.example.net:7410
  - center-5.example.net:7410
