# A backlog drained at whatever window it began with

**Found by** the model that fixed epochs. `TestDeadMetersDoNotSlowTheDrainOfABacklog` failed for 4 of 8 seeds on a channel, and after an unrelated change for the one that CI runs.

**Cause.** Answers with several reports never grew the congestion window. A backlog has only those, so it could use a third of the link throughout.

**Fix.** Such an answer adds up to one request while the link does not queue. With 1% dead meters, 12 seeds drain in 148 to 168 s, and all pass. Before, 8 took 170 to 218 s.

**What failed.** Asking a silent meter for one report only: the dead meters' requests were not what filled the window.

**Cost.** None measured. On a multi-hop mesh 4 seeds take 252 to 268 s, and took 253 to 265 s.

**Test.** That test, and `TestPromptAnswerToABundleGrowsAFullWindow` in `internal/fog/congestion`.
