# A source that repeated its previous line lost the readings of a pause

**Found by** the model that tested the fixes of meter input. Two of four true readings were refused, which the release had recorded.

**Cause.** The repeat of a line that still waited for its stamp counted as a new line, and added a duration.

**Fix.** A line with the label and the value of a waiting one is ignored. One with another value still counts, because the source's clock may have stepped back.

**Test.** `TestLinesThatWaitDuringAStallAreStampedAtTheirCloses` ("each line twice").
