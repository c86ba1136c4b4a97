# A large export register that fell to 0 was trusted if the meter had not seen it rise

- **Found by** the second model that tested the input fixes, from a lead of the one that tested the clients.
- **Symptom.** Soon after the first start, an idle export of 2,000 kWh read 0 and stayed there. Once the home exported, readings were 712 Wh for 412.
- **Cause.** An unused register can never end its suspicion by a rise, so it has none. "Unused" meant "not seen to rise".
- **Fix.** It must also have had at most 15 kWh, or have shown its value in only one sample.
- **Cost.** An unused register whose first two samples have the same large wrong value gives the same input. That meter's readings are refused, each with an event, until the register changes or the source omits it.
- **Test.** `TestSuspicionOfAnIdleExportRegister` in `internal/operator/meterinput`, which fails without the fix.
