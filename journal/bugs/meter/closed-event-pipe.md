# The meter died when the reader of its events exited

- **Found by** the model that tested the clients.
- **Symptom.** `fogsum meter run | shipper` ended with SIGPIPE at the first event after the shipper.
- **Cause.** Go's runtime ends a process that writes to a broken standard output or error.
- **Fix.** `meter run`, `fog`, `center` and `export` ignore that signal. Other commands keep it, as `fogsum totals | head` expects.
- **Cost.** The later events are lost.
- **Test.** `TestP1TelegramsGiveExactTotals` in `internal/verify/operationstest` pipes one meter into `head -1`, and fails without the fix.
