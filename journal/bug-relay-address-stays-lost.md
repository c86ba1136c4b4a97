# Totals lacked relays whose address the fog had lost

- **Found by** `TestSeeds`, in seeds 8339814, 8341769, 8351466 and 9111897.
- **Symptom.** After faults of fog disks, a total of a later interval was late or lacked a healthy meter.
- **Cause.** A relayed report shows no address. Without one, the leader can ask neither for share offsets nor for a share.
  1. A relay's first routed retry allows for the acks of a large mesh, by up to 7.3 deadlines. That precedes the next close at the default timing, but spans several short intervals.
  2. In 8339814 the disks had the address in one epoch, but not in the next. The meter answered under the first, and the leader looked for a missing address only in the epoch of a datagram.
- **Fix.** That allowance now fits the interval, which changes nothing at the default timing. Any datagram gives its address to each epoch that has a total.
- **Test.** Each case of `TestSeedsInWhichTheFogLosesTheAddressOfARelay` in `internal/verify/simtest` fails without the fix.
