# The export exited during a failover

- **Found by** the model that tested the libraries.
- **Symptom.** With `hostssl` and `sslmode=prefer`, it exited with "no pg_hba.conf entry" before the standby was promoted.
- **Cause.** The first SQLSTATE among the attempts of a connection decided whether its failure was permanent.
- **Fix.** An export that has once connected retries every failure to connect.
- **Cost.** A changed password no longer ends a running export. It logs the refusal once a minute, and its alert fires.
- **Test.** `TestExportOutlastsARefusalOfItsConnection`.
