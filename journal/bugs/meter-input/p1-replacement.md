# A new meter with an idle tariff gave no readings

- **Found by** the second model that tested the clients. It was a regression.
- **Symptom.** After a replacement, a P1 meter with 7 Wh in its export register was in none of 12 totals. That lasts until the other tariff rises.
- **Cause.** One rising register confirms the others only if all can be those of a new meter, which meant suspect or 0. A factory test leaves a few Wh.
- **Fix.** An idle register of up to 15 kWh can be a new meter's too. We did not use the equipment identifier: a replacement usually restarts the process, and files and lines have none.
- **Cost.** None known.
- **Test.** `TestIdleTariffOfANewMeterDoesNotEndTheReadings` in `internal/operator/meterinput`, which fails without the fix.
