# An operator's config.yaml. Relative paths start at this file's directory.
format_version: 1
# Public constants of the deployment: its ID, timing and public keys.
deployment: deployment.yaml
# Reread at each handshake, so a rotation needs no restart.
tls:
  ca: ca.pem
  certificate: certificate.pem
  key: key.pem
# Administrative commands use whichever of these answers.
centers:
  - center-0.example.net:7410
  - center-1.example.net:7410
  - center-2.example.net:7410
  - center-3.example.net:7410
  - center-4.example.net:7410
  - center-5.example.net:7410
# For fogsum totals and fogsum dashboard.
api_urls:
  - https://center-0.example.net:7412
  - https://center-1.example.net:7412
  - https://center-2.example.net:7412
  - https://center-3.example.net:7412
  - https://center-4.example.net:7412
  - https://center-5.example.net:7412
