# Commands succeeded although their output was lost

- **Found by** the model that tested disk faults.
- **Symptom.** `token create` on a full disk left an empty file, a valid token and exit status 0. `status` and others did the same.
- **Cause.** Most commands dropped the errors of their writes.
- **Fix.** Both programs run every command with a writer that keeps its first error, and fail with it. `token create` also revokes the token, so that the command can be repeated. A service that ignores broken pipes still does.
- **Cost.** None.
- **Test.** `TestCommandFailsIfItsOutputCannotBeWritten`.
