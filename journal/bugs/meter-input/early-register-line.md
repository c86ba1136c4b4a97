# A register line with the time of the next close shifted every reading

- **Found by** the model that tested the clients.
- **Symptom.** A source that rounded `read_at` up put each reading into the following total, without an event.
- **Cause.** The [check for an open interval](open-interval-line.md) exempted `--register`.
- **Fix.** It applies to every line.
- **Cost.** None.
- **Test.** `TestRegisterLineOfTheNextCloseIsRefused` in `internal/operator/meterinput`, which fails without the fix.
