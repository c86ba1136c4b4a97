# A scheduled epoch, or a full link, kept a meter from its first rendezvous list for a day

- **Found by** the model that checked a record of clients' requests.
- **How it showed:** after eight totals, 0 to 3 of 20 meters had a list. A link that counted as full delayed the list as long, and a mesh behind a NAT then withheld every total after the loss of its replicas.
- **Cause:** the download waited for the end of any sync, also of one that only waits for its turn. It also waited for the first final ack, and for a link with spare capacity.
- **Fix:** only a sync with a request due within an interval holds it back. Behind a NAT, the first list follows the key setup on any link, because nothing else can find such a meter.
- **"Withheld after a repair":** with intervals of 4 s and 100 ms of jitter, 5 of 120 seeds lacked the first total after the loss on `2c35205d`, and none does now (`TestMeshBehindANATWithJitterOutlastsAnEarlyLossOfItsReplicas`).
  The one real run in which a single total stayed withheld, with all meters in the later ones, was not reproduced.
- **Cost:** one more exchange in the first setup of each meter behind a NAT, in the idle period.
- **Test:** `TestScheduledEpochDoesNotDelayTheFirstList` and `TestMeterBehindANATHasItsListAtItsFirstTotal` in `simtest`.
