# A meter that was moved away and back while dark deleted the readings in between

**Found by** the model that tested the core. 8 of 8 totals of the other neighborhood stayed withheld. The fourth release has the bug too.

**Cause.** A forward route named only a later enrollment. Once the return had begun there was none, so the meter's sync was complete, and it gave up the readings before its enrollment.

**Fix.** Without a later enrollment, the center forwards to the first neighborhood that the meter has left and that has unsettled totals from before then. The center may already have dropped the epoch that the meter left.
So a fog node now asks for any meter with a gap in its enrollment, and a meter follows a forward route if it has rejoined by an amendment.

**Cost.** A manifest request of a meter that has recently joined needs a lookup at the center, at most twice per interval. A manifest has one forward route, so a third, scheduled move hides the earlier neighborhood.
The tester's script now publishes 8 of 8.

**Test.** `TestMeterReportsToANeighborhoodThatItJoinedAndLeftWhileDark` in `internal/verify/simtest`, which fails without the fix.

**Still open.** `TestScheduledMoveAfterARoundTripLosesNoTotal` in `internal/verify/simtest` is an expected failure for the third move.
