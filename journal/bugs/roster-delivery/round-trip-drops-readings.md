# A meter that was moved away and back while dark deleted the readings in between

**Found by** the model that tested the core. 8 of 8 totals of the other neighborhood stayed withheld. The fourth release has the bug too.

**Cause.** A forward route named only a later enrollment. Once the return had begun there was none, so the meter's sync was complete, and it gave up the readings before its enrollment.

**Fix.** Without a later enrollment, the center forwards to the first neighborhood that the meter has left and that has unsettled totals from before then. The center may already have dropped the epoch that the meter left.
So a fog node now asks for any meter with a gap in its enrollment, and a meter follows a forward route if it has rejoined by an amendment.

**Cost.** A manifest request of a meter that has recently joined needs a lookup at the center, at most twice per interval.
The tester's script now publishes 8 of 8.

**Test.** `TestMeterReportsToANeighborhoodThatItJoinedAndLeftWhileDark` in `internal/verify/simtest`, which fails without the fix.

**Second fix.** A manifest had one forward route, so a third, scheduled move hid the earlier neighborhood, and so did a second trip. The center now returns the next neighborhood and every unsettled former one, up to 16.
The manifest counts them, and a new section has them all. A ring of single forward routes was rejected without being built: one mesh that is down would hide all that follow it.

Rotations after the return had the same effect, because no served epoch showed a gap. A fog node now also asks the center if its first epoch began within the last 672 intervals,
and a meter follows the routes whenever no roster covers one of its readings.

**Its cost.** A new section. Earlier firmware takes any count for 1, and gets the first route. A neighborhood that has begun two epochs within 7 days needs a lookup for each meter's sync.

**Its test.** `TestChangesAfterARoundTripLoseNoTotal` in `internal/verify/simtest`. Its first case was the expected failure, and the one with rotations failed until the fog node asked.
