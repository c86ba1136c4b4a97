# An interrupted `certificate rotate` locked the operator out

- **Found by** the model that tested the operator's tools.
- **How it showed:** after a full disk between the operator's key and certificate, every command failed with `private key does not match public key`.
- **Cause:** the `certificate` commands loaded the operator's TLS files, although they use only the deployment directory.
- **Fix:** they no longer load them, so a second `certificate rotate` completes the first.
- **Cost:** none known.
- **Test:** `TestMistakesAndOutages` in `internal/verify/operationstest`.
