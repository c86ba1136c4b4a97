# Journal

One entry per design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the
code of its time. The [manual](../README.md#documentation) describes today's.

## Radio

| Entry | Decision |
| --- | --- |
| [radio-scheduling](radio-scheduling.md) | The fog schedules the mesh, and only unanswered requests make a meter absent. |
| [standing-times](standing-times.md) | Meters send on request, and store no send time. |
| [multicast](multicast.md) | Each batch of requests goes by multicast or unicast, whichever costs less. |
| [acks-after-freeze](acks-after-freeze.md) | Acks follow the center's freeze, so one replica can publish alone. |
| [slowest-totals](slowest-totals.md) | A new leader inherits the absent meters, and the last requests are hedged. |
| [hedging](hedging.md) | A recovery asks the threshold of holders and some spares. |
| [meter-retry-policy](meter-retry-policy.md) | A meter's own retries are six fast attempts, then doubling. Requests have replaced most of them. |
| [roster-delivery](roster-delivery.md) | Only holders download the member list; other meters get a Merkle proof. |

## Fog

| Entry | Decision |
| --- | --- |
| [leadership-model](leadership-model.md) | A new leader merges from every replica that it reaches, and a model checks what a receipt means. |
| [replication](replication.md) | Views with a leader. Superseded by acks after the freeze. |
| [view-model](view-model.md) | A model of those views. Superseded by the leadership model. |
| [diagnosis](diagnosis.md) | Weighted group tests on a diagnostic point find faulty meters. |
| [fog-storage](fog-storage.md) | Reports go to an append-only log instead of Pebble. |
| [fog-cpu](fog-cpu.md) | Wake-ups cost more than cryptography, so the fog batches. |
| [placement](placement.md) | Replicas are chosen per substation, largest first. |
| [transport](transport.md) | Timeouts between nodes follow the measured round trip. |

## Center

| Entry | Decision |
| --- | --- |
| [center-consensus](center-consensus.md) | The ledger is Raft over Pebble. |
| [restart-gate](restart-gate.md) | A restarted node learns from its peers what its disk may have lost, before it votes. |
| [cold-start](cold-start.md) | Four and six nodes resume with one absent. |
| [center-time](center-time.md) | The time is a median of clocks, and only meters can show that an interval has closed. |
| [ledger-layout](ledger-layout.md) | Outcomes are stored in blocks of four intervals. |
| [ledger-migration](ledger-migration.md) | Every node converts the ledger at one log index. |
| [decryption-placement](decryption-placement.md) | A node decrypts before it proposes, outside the apply loop. |
| [cutoff-burst](cutoff-burst.md) | Flushes and garbage collection happen before the burst. |
| [secret-cache](secret-cache.md) | Agreed secrets are cached on disk, encrypted. |
| [restore](restore.md) | A restored center holds every interval that could have settled, until its outcome is imported. |
| [restore-drill](restore-drill.md) | The drill checks its preconditions instead of relying on timing. |

## Cryptography

| Entry | Decision |
| --- | --- |
| [masking](masking.md) | A committee removes the sum of the included meters' masks. |
| [pairwise-masks](pairwise-masks.md) | Pairwise masks are rejected, because a late report reveals its reading. |
| [threshold](threshold.md) | The threshold is 43 of 64 holders. |
| [public-key-elgamal](public-key-elgamal.md) | A ciphertext is one point instead of two. |
| [combining](combining.md) | Lagrange coefficients are short integers over one denominator. |
| [decryption](decryption.md) | Baby-step giant-step runs outward from a hint. |
| [paillier-tuning](paillier-tuning.md) | A Paillier ciphertext is sent as a unit and an exponent. |
| [key-setup](key-setup.md) | Shares derive from key agreements, so there is no dealer. |
| [library-cryptography](library-cryptography.md) | Secrets use library cryptography, and accelerators belong to the simulator. |
| [meter-encryption](meter-encryption.md) | Tables for a 100 µs report. Now in the simulator only. |
| [symmetric-primitives](symmetric-primitives.md) | Allocation-free key derivation. Now in the simulator only. |
| [vector-assembly](vector-assembly.md) | AVX-512 assembly was faster, and was removed. |

## Keys and enrollment

| Entry | Decision |
| --- | --- |
| [separated-trust](separated-trust.md) | The operator proposes rosters, and an offline authority signs them. |
| [authority-refusals](authority-refusals.md) | The authority refuses by default the rosters that would isolate a home. |
| [trust-root](trust-root.md) | Meters pin a root of two of three keys, and every key below it rotates. |
| [epoch-keys](epoch-keys.md) | Pads come from a key that lasts one epoch. |
| [erasure](erasure.md) | A meter erases by its own timer, and no clock value disables it. |
| [routine-rotation](routine-rotation.md) | Each neighborhood rotates at its own phase of 30 days. |

## Meters, operators and users

| Entry | Decision |
| --- | --- |
| [meter-clock-steps](meter-clock-steps.md) | Only observed time counts toward an interval, and a meter syncs after each start. |
| [meter-flash-wear](meter-flash-wear.md) | A commit no longer rewrites the whole state. |
| [meter-input](meter-input.md) | Readings are limited to 250 kWh, and registers and fractions are accepted. |
| [grid-changes](grid-changes.md) | A new epoch can close a neighborhood or supersede scheduled changes. |
| [api-design](api-design.md) | Each outcome is signed, and the feed is in commit order. |
| [api-queries](api-queries.md) | Queries read the ledger in tiles, in constant memory. |
| [continuous-export](continuous-export.md) | The exporter resumes without a gap or a duplicate, also after a restore. |
| [coverage-and-liveness](coverage-and-liveness.md) | Every total shows its coverage, and liveness comes from the nodes' contacts. |

## Verification and measurement

| Entry | Decision or finding |
| --- | --- |
| [simulator](simulator.md) | Simulated meters share event loops and sockets. |
| [deterministic-simulation](deterministic-simulation.md) | Seeded runs use the real state machines and real cryptography. |
| [radio-simulation](radio-simulation.md) | Full-size radio runs start from a copy of one key setup. |
| [unreachable-meters](unreachable-meters.md) | Silence counts only for meters that the fog could reach, or that have retried. |
| [fault-scenarios](fault-scenarios.md) | What the checkers count as a violation on real processes. |
| [link-models](link-models.md) | The release on real links, and two faults that only the Linux kernel showed. |
| [outcome-times](outcome-times.md) | The checkers compare every outcome in the feed with real time. |
| [privacy-tests](privacy-tests.md) | Each attack must succeed once its rule is removed. |
| [firmware-from-docs](firmware-from-docs.md) | A second meter, written from the documents, tests them. |
| [cryptographic-review](cryptographic-review.md) | What a review of diagnosis and epoch keys found. |
| [independent-code-reading](independent-code-reading.md) | What a reader who had not written the code found. |
| [independent-history-check](independent-history-check.md) | Clients' recorded histories under faults, checked against each promise. |
| [baseline](baseline.md) | The first working cluster, which later versions are compared with. |
| [prio3](prio3.md) | The cost of Prio3Sum, the peer. |
| [scale](scale.md) | The bottlenecks of 2.4 million meters. |
| [fleet-on-real-links](fleet-on-real-links.md) | Protocol version 2 at full size, under real faults, in a soak and over fresh seeds. |
