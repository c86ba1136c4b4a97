# A billing block of several lines made every telegram invalid

**Found by** the model that tested reports. The event blamed the time, which was valid.

**Cause.** The lines inside the block repeat references, and were matched like any other. A header with a second slash was also cut at that slash.

**Fix.** Lines are skipped from a line that opens a block until its parentheses balance. Counting parentheses on every line was rejected, because a text message can contain one. The checksum decides at which slash a header starts, and a repeated time is named as such.

**Cost.** None. The firmware of that model that uses CRC-16/X-25 is still refused: no capture was at hand to check its byte order.

**Test.** `TestObjects` and `TestHeaderWithASecondSlash` in `dsmr`.
