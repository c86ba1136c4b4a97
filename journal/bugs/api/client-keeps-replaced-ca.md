# A running API client kept the CA that it had started with

- **Found by** the model that tested the clients, from the code.
- **Symptom.** After the documented replacement of the CA, a running client, such as `fogsum dashboard`, trusted no center node, and still trusted the stolen certificate.
- **Cause.** The CA file was read once.
- **Fix.** It is read for each request. New content replaces the connections, and an unreadable file changes nothing.
- **Second round.** The model that tested the fix made a client hang on a named pipe. Only a regular file is read again.
- **Cost.** One small read for each request.
- **Test.** `TestPoolFollowsItsCAFile` in `internal/platform/failover`, which fails without the fix.
