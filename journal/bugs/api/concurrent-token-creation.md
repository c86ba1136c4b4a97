# Concurrent `token create` commands replaced each other's token

- **Found by** a model that read the center's code.
- **Symptom.** Up to six commands with one name each printed a token, and only the last was valid.
- **Cause.** Only the command checked the name, before its change. The ledger replaced a token.
- **Fix.** From format 4, the ledger rejects another hash under a name in use. A retry has the same hash.
- **Tests.** `TestSecondTokenOfANameDoesNotReplaceTheFirst` in `internal/center/ledger`, and the script `concurrent-token-creation`.
