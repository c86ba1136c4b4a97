# The export refused connection strings that psql accepts

- **Found by** the model that tested reporting.
- **Symptom.** `keepalives_idle`, `gssencmode` or `hostaddr` ended it with an error of the server. A port and a later `@` passed for a password.
- **Cause.** pgx sent each unknown parameter to the server as a setting. The pattern for passwords also covered the parameters of a URL.
- **Fix.** `pgx.Connect2` knows most of them, and the export applies the keepalive settings to its own dialer. The pattern ends at the first parameter.
- **Cost.** None.
- **Test.** `TestExportHonorsOrRefusesEachSettingOfLibpq`.
