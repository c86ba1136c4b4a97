# Totals lacked relays whose address the fog had lost

- **Found by** `TestSeeds`, in seeds 8339814, 8341769, 8351466 and 9111897.
- **Symptom.** After faults of fog disks, a total of a later interval was late or lacked a healthy meter.
- **Cause.** A relayed report shows no address. Without one, the leader can ask neither for share offsets nor for a share.
  1. A relay's first routed retry allows for the acks of a large mesh, by up to 7.3 deadlines. That precedes the next close at the default timing, but spans several short intervals.
  2. In 8339814 the disks had the address in one epoch, but not in the next. The meter answered under the first, and the leader looked for a missing address only in the epoch of a datagram.
- **Fix of the second.** Any datagram gives its address to each epoch that has a total.
- **An attempt at the first.** Fitting the allowance into the interval made the three seeds pass, and changes nothing at the default timing. But 1,000 relays with intervals of 130 s then retried before their acks:
  `TestAcksOfAWithheldTotalDoNotDelayItsRecovery` took 49 and 58 s, for a limit of 45 s. Before its first ack a relay cannot tell the two meshes apart, so we undid it.
- **Fix of the first.** It needed no retry at all. The report has come through a head, so the leader sends an ack back along that path, and that makes the meter announce its address ([relay-tree.md](../../relay-tree.md)).
- **A gap in that fix.** A meter without any address gets no request, so no timeout triggered it. The first route of each interval now does.
- **Tests,** in `internal/verify/simtest`. `TestAddressThatOneEpochHasLostIsTakenFromAnother` fails without the fix, and `TestRelayShowsALostAddressWithinAShortInterval` has 20 seeds of the first cause.
