# On a slow mesh, one faulty meter made several totals undecodable

**Found by** the model that tested meters. One of 2,000 relaying meters on 150 kbit/s cost two totals, and six with intervals of 5 minutes.

**Cause.** A total whose floor needed suspects waited for their tests for one more deadline, and was then frozen with all of them. The tests of 2,000 meters take about 20 minutes, so the faulty report was among them.

**Fix.** A total waits for as long as the tests of its implicated meters go on. If its floor needs a meter that may have caused an unexplained failure, it also waits when they do not, up to half of the retention.
Meanwhile it reads `withheld` with the new provisional reason [`untested`](../diagnosis/untested-suspects-omitted.md#third-attempt-wait-and-say-so).

Ending the tests at the first faulty meter would halve their time on average. We kept them, because a firmware defect rarely has one meter, and each further one would cost a total.

**Wrong guess.** The wait first ended with a meter's first ignored pass, or when a NAT hid it. After a collapse of the link, that left up to 12 healthy meters out of four late totals.
A total that has missed its deadline now waits through all passes, and behind a NAT for a meter's next report.

**Cost.** Those totals are late: [figures](../../../docs/diagnosis.md#slow-links).

**Test.** `TestFaultyMeterCostsOneTotalOnEveryLink/relays-50/5m` in `internal/verify/simtest` loses a second total without the fix.
