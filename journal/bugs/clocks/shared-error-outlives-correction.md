# Open: two clock errors whose input equals that of right clocks

Both were found by the model that checked the meters' clocks.

**`shared-error-outlives-correction`.** A meter and the center share an error, and only the center is corrected. The meter keeps its anchor, and so its wrong labels.
It sees the same as a right meter whose center has just stepped to a wrong time. Fetching an anchor at each step of the center would hold every reading of the fleet in that more common case, which `TestRefreshUnderAWrongCenterHoldsNoReading` forbids. Not changed.
`TestAnchorOfASharedClockErrorEndsWithTheCentersCorrection` shows it.

**`wrong-second-boot`.** A host without a battery records readings while dark, and boots again with a wrong clock. Nothing has verified the first boot's clock, and no timer spans the two boots.
Bridging after the correction would release the readings of a first boot whose clock was wrong too. Not changed. `TestTrueReadingOutlastsASecondDarkBootWithAWrongClock` shows it.
