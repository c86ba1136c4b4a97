# An answer before the end of the burst made a live meter count as silent sooner

**Found by** the model that fixed the fog. After an early failover, one seed of `TestRadio/wide-jitter` lacked 10 live meters.

**Cause.** A new leader asks meters before they have a reading. That answer counted as one of the four misses. And since timeouts move the time of the last miss, one lost request
after the burst made it pass for a final "no reading".

**Fix.** Only an answer after the burst is final. The first timeout discards the misses of earlier answers. Seeds 0 to 23 then passed.

**Cost.** A meter that goes dark after such an answer takes up to four timeouts, and not one.

**Test.** The case of an early answer in `internal/fog/collection/testdata/silence.txt`.
