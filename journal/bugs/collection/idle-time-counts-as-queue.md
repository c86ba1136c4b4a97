# The idle time between two intervals counted as a standing queue

**Found by** fresh seeds of the scenario files. In seed 510018 of `faults/crash-loop`, a total on an unlimited link added 12.1 s, of which the crashes caused none.

**Cause.** The answers to a burst of share requests arrive in the order of their jitter. Consecutive samples then differ little, and the later ones all count as delayed, as [behind a short queue](short-queue-hides-congestion.md).
Such a run proves a queue only once it has lasted two ticks, which a burst does not. But it stayed open. If the first answer of the next interval was delayed too, 95 s later, the run was long enough,
and its cost over that time became the link's capacity. The window fell from 51 requests to 3, and took three intervals to recover.

**Fix.** A run ends at an answer whose request was sent over a timeout after the previous answer. Ending it only at the start of an interval would leave the pause between the reports and the shares.

**Gain.** In 40 fresh seeds each of `crash-loop`, `center-leader` and `five-replicas`, three runs added 7.5, 9.9 and 12.8 s. The worst now adds 5.9 s.

**Test.** `TestRunOfDelayedAnswersEndsWhenTheLinkIsIdle` in `internal/fog/congestion` fails without the fix.
