# A first key setup took 14 minutes on an idle link

**Found by** the model that compared scenario runs across releases (K27). `scale/lossy-jitter.yaml` took 847 s, where `511d4af`, which had neither a window nor a long backoff, took 56 s.

**Cause.** The fog served the replies slowly: two echoes per round trip told jitter from a queue only after a minute, a lost one held half of the window, and the window's upper limit, which is meant for answers, bounded the replies too.
Meters counted their wait as loss. With that score each lost reply cost up to 120 s, so the last 3% of the meters took half of the time, on an idle link.

**Fix.** An echo follows at most 32 requests' worth of replies. In a window above 1,024 on a link that has never queued, a datagram without an answer costs a quarter.
A meter has too few samples to tell 26% of random loss from a full channel ([the earlier attempts](../../setup-backoff.md)), but the fog can: it sends an echo to a meter whose setup has been silent for 9 s, once the link has had a gap of eight requests.
The meter then retries at once. That applies to a neighborhood's first epoch.

| `wide-jitter-setup`, 2,000 meters | Seconds |
| --- | --- |
| Before, one seed | 566 |
| More echoes alone, one seed | 855 |
| And the reminders, four seeds | 185 in the median, at most 207 |

With all three, the scenario takes 161 s on four cores, and 99% of its meters 87 s (one run). The rest is one retry per 6 to 9 s of the unluckiest meter. `511d4af` retried after 3 s.

**Cost.** Up to 12 echoes for a meter that goes dark during its setup, and one more echo per 32 requests' worth of acks in a window above 64. `multihop-setup` takes 1,146 s (4 seeds) and `channel-setup` 2,040 s (2), against 1,175 and 2,216 s on other seeds before.

**Test.** `TestRadio/wide-jitter-setup`, which allows 300 s, and was seen to fail without the fix.
