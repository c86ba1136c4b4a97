# One flipped bit in a frame header made the log replay a meter's bytes as a frame

**Found by** the model that tested guards. A frame within share offsets made a total of another neighborhood `undecodable`.

**Cause.** After an invalid header, the reader searched the payload byte by byte for the next frame.

**Fix.** The header's checksum corrects one flipped bit, which gives the length to skip. Wider damage to a header still causes the search, and a zeroed tail is still not reported.
A random seed for the checksums of each file would end the former. It needs a new format, and was not tried.

**Cost.** None in format.

**Test.** `TestFlippedBitInAHeaderReplaysNoFrameWithinItsPayload` in `internal/fog/store`. `TestZeroedHeaderReplaysNoFrameWithinItsPayload` is expected to fail.
