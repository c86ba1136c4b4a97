format_version: 1
deployment: deployment.yaml
tls:
  ca: ca.pem
  certificate: certificate.pem
  key: key.pem
centers:
  - 127.0.89.10:7410
api_urls:
  - https://127.0.89.10:7412
