# A P1 meter with hourly registers gave totals of 0, 0, 0 and a whole hour

**Found by** the model that tested reports. Totals were 0, 0, 0 and 12,000 Wh for 3,000 each, without an event.

**Cause.** An unchanged register was accepted without a limit, and a step could be as large as 1 MW allows. The power in the same telegram was not read.

**Fix.** `powerChecker` adds up the stated power since each direction's registers last changed. A telegram whose registers lack that energy ends no interval, and a rise far beyond it costs its interval. Reactive registers get the same check.

The first plan compared each interval's difference with its power. That refuses the three empty intervals, but a factor has to decide on the fourth, and it fails when most of the hour's load falls in that one. The staleness of a boundary needs no factor.
A process that starts just before a close has not seen the start of that standstill, so a standstill with an unseen start voids its interval once it turns stale.
The lower of two successive powers is used, net of the other direction, because a sample can hit a short pulse and a polyphase meter may net its phases.

It also catches a register that stops at its true value, sticks at a second wrong value, or is stuck while `--accept-registers` stays in a service file.

**Cost.** Such a meter gives no readings. A meter that pads coarse registers with zeros loses readings at a low load. A telegram without a power is checked as before.

**Test.** `TestRegistersThatContradictThePowerGiveNoReading`, `TestProcessThatStartsJustBeforeACloseTakesNoHourForAnInterval` and `TestPowerRefusesNoTrueRegister`.
