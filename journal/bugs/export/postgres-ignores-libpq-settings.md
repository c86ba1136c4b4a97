# The export ignored restrictions of libpq

- **Found by** the model that tested the libraries.
- **Symptom.** It connected to a server with a revoked certificate despite `PGSSLCRL`, and ignored `PGSSLMINPROTOCOLVERSION` and `hostaddr`.
- **Cause.** `pgx.ParseConfig` reads a subset of the variables.
- **Fix.** `pgx.Connect2` honors or refuses each. It does not look for `~/.postgresql/root.crl` or `PGREQUIRESSL`, so the export refuses those itself.
- **Cost.** A setting of the server in the connection string, which libpq refuses too, must move into `options`. `Connect2` is outside the version guarantees of pgx.
- **Test.** `TestExportHonorsOrRefusesEachSettingOfLibpq`.
