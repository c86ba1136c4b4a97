# One flipped bit in a frame header made the log replay a meter's bytes as a frame

**Found by** the model that tested guards. A frame within share offsets made a total of another neighborhood `undecodable`.

**Cause.** After an invalid header, the reader searched the payload byte by byte for the next frame.

**Fix.** The header's checksum corrects one flipped bit, which gives the length to skip. Against wider damage, every frame begins with a random nonce of its file.
Only if the file's first frame, which has the nonce, is damaged too does any frame pass.

**Cost.** Format 4, with 12 more bytes a frame. Earlier logs are converted at start, and earlier releases refuse it.

**Test.** `TestFlippedBitInAHeaderReplaysNoFrameWithinItsPayload` and `TestZeroedHeaderReplaysNoFrameWithinItsPayload` in `internal/fog/store`.
