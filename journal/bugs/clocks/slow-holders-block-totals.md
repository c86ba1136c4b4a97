# Share holders with slow system clocks blocked every total

- **Found by** the model that checked the meters' clocks.
- **How it showed:** a holder whose system clock was over an interval behind refused each share request as too early, also with `--p1`, where that clock numbers no reading. A third of a committee blocks a total.
- **Cause:** the rule against answers for future intervals knew only the wall clock.
- **Fix:** an interval is in the future only if the anchor says so too. That gives an attacker nothing new: a request needs the center's authorization, the operator sets the wall clock anyway, and a holder still answers for one set per interval.
- **Cost:** none.
- **Test:** `TestHolderWithASlowClockAnswersByTheCentersTime` in `meter`.
