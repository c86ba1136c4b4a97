# Journal

One entry per design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the
code of its time. The [manual](../README.md#documentation) describes today's.

## Radio

| Entry | Decision |
| --- | --- |
| [closed-loop-collection](closed-loop-collection.md) | The fog paces its requests by a congestion window for each collector, and has no link settings. |
| [unasked-reports](unasked-reports.md) | A meter sends each report once unasked, at a time that the fog assigns. |
| [seal-on-evidence](seal-on-evidence.md) | A relayed total is sealed on the evidence of its heads, and missing meters are asked where that is incomplete. |
| [relay-tree](relay-tree.md) | Alternate parents, elected heads, and shares and acks in bundles. |
| [parent-queries](parent-queries.md) | A relay finds another parent by link-local multicast, and needs no neighbor table. |
| [storm-tail](storm-tail.md) | The border router's retransmissions to dark heads imitated outages, a full head lost a subtree, and acks now precede a backlog. |
| [backlog-on-a-relayed-mesh](backlog-on-a-relayed-mesh.md) | After a long outage of the center each meter needs its own request, and dead meters no longer hold the window. |
| [mixed-meshes](mixed-meshes.md) | For meters that cannot relay, early probes and divided first attempts lost, and two targets have their bounds. |
| [slow-mesh-syncs](slow-mesh-syncs.md) | The late seeds on 50 kbit/s, and why timeouts from the delay of sync replies were not kept. |
| [summed-ciphertexts](summed-ciphertexts.md) | Sums at relays gain nothing at 1,000 meters and 40 s at 4,000, and would leave a total unchecked. |
| [deferred-retries](deferred-retries.md) | Without relays, deferred meters retry, and a seal waits for the repair of a route. |
| [load-behind-a-nat](load-behind-a-nat.md) | On a full link behind a NAT, each kind of traffic keeps to its own period. |
| [nat-overload](nat-overload.md) | An overloaded link behind a NAT gets one timetable of retries. |
| [congested-cell](congested-cell.md) | A backlog's polls avoid the collection. A shorter wait on a full cell met the deadline, and was reverted because it left out live meters. |
| [relays](relays.md) | Meters bundle reports along the mesh, and a relay needs no trust. |
| [meters-behind-a-nat](meters-behind-a-nat.md) | Behind a NAT, retries shrink toward the seal, and holders stay away until then. |
| [nat-failover](nat-failover.md) | Holders behind a NAT also keep a binding to the leader's successor. |
| [address-changes](address-changes.md) | One timestamped announcement moves a meter's address. |
| [loss-of-every-disk](loss-of-every-disk.md) | The center keeps a copy of the meters' addresses. |
| [jitter](jitter.md) | The window tells jitter from a queue by its fastest answers. |
| [setup-backoff](setup-backoff.md) | A first key setup tells random loss from congestion. |
| [totals-after-an-outage](totals-after-an-outage.md) | A backlog delays neither current totals nor final acks. |
| [fleet-on-relayed-meshes](fleet-on-relayed-meshes.md) | The whole fleet, a regional storm and real faults on protocol version 3. |
| [acks](acks.md) | Acks are datagrams of their own, and do not ride on the next request. |
| [multicast](multicast.md) | No multicast: a flood takes seconds and hundreds of frames, and one unasked report repairs a route as well. |
| [acks-after-freeze](acks-after-freeze.md) | Acks follow the center's freeze, so one replica can publish alone. Its multicast acks are superseded by acks. |
| [roster-delivery](roster-delivery.md) | Only holders download the member list; other meters get a Merkle proof. |
| [radio-scheduling](radio-scheduling.md) | The fog books airtime at a configured rate. Superseded by closed-loop collection. |
| [standing-times](standing-times.md) | Meters send only on request. Superseded by unasked reports. |
| [slowest-totals](slowest-totals.md) | A new leader inherits the absent meters. Its rules for requests and absence are superseded by closed-loop collection. |
| [hedging](hedging.md) | A recovery asks the threshold of holders and some spares. Superseded: it asks all that have reported, within the window. |
| [meter-retry-policy](meter-retry-policy.md) | A meter's own retries are six fast attempts, then doubling. Superseded by closed-loop collection. |

## Fog

| Entry | Decision |
| --- | --- |
| [fog-components](fog-components.md) | A fog node is components that hold only the layers below them, and package `node` only connects them. |
| [total-states](total-states.md) | One type owns a total, with one transition table and a pure seal policy that reports its reason. |
| [totals-by-events](totals-by-events.md) | A total advances for an event, a deadline or an awaited input, and not in every step. |
| [collection-packages](collection-packages.md) | Liveness, scheduling and the link modes are packages of their own. |
| [leadership-model](leadership-model.md) | A new leader merges from every replica that it reaches, and a model checks what a receipt means. |
| [leader-fitness](leader-fitness.md) | A follower takes over if it is fitter than the leader, whose report the center relays. |
| [self-repair](self-repair.md) | The center replaces failed fog nodes, and meters ask rendezvous nodes for a lost route. |
| [route-changes](route-changes.md) | Totals wait for meters that search for the route, and a former mesh key lasts three intervals. |
| [late-totals](late-totals.md) | A total below the floor stays open, and is sealed when its meters return. |
| [replication](replication.md) | Views with a leader. Superseded by acks after the freeze. |
| [view-model](view-model.md) | A model of those views. Superseded by the leadership model. |
| [diagnosis](diagnosis.md) | Weighted group tests find faulty meters. |
| [range-proof](range-proof.md) | A range proof on demand, not rotating exclusion, finds a reading out of range. |
| [fog-storage](fog-storage.md) | Reports go to an append-only log instead of Pebble. |
| [fog-cpu](fog-cpu.md) | Wake-ups cost more than cryptography, so the fog batches. |
| [backhaul](backhaul.md) | Envelopes share one DEFLATE stream, and ciphertexts travel beside it. |
| [placement](placement.md) | Replicas are chosen per substation, largest first. |
| [transport](transport.md) | Timeouts between nodes follow the measured round trip. |

## Center

| Entry | Decision |
| --- | --- |
| [rolling-upgrades](rolling-upgrades.md) | A replicated cluster version gates each new command and format, until the operator finalizes. |
| [meters-before-fog-nodes](meters-before-fog-nodes.md) | A meter retries in runs only under upgraded servers, and overdue capability syncs are spread again. |
| [log-archive](log-archive.md) | An archive pulls the center's log, operators' changes wait for it, and its counter orders restores. |
| [answered-sets](answered-sets.md) | Before it freezes a held interval, a leader asks the holders which set they answered for. |
| [center-at-scale](center-at-scale.md) | Indexes and admission control keep 48,000 simultaneous totals from causing an election. |
| [bursts-at-full-size](bursts-at-full-size.md) | Polls and the apply loop took a burst's time, so the center announces its load and commits beside the applier. |
| [feed-followers](feed-followers.md) | Each follower cost a node its own encoding of every row, so the latest rows are cached. |
| [center-overload](center-overload.md) | An index of slots, and a paced window for bulk requests, keep a fleet-wide key setup from causing a collapse. |
| [rosters-on-disk](rosters-on-disk.md) | Memory holds only what decryption needs, and a new node copies the secrets from a peer. |
| [history-segments](history-segments.md) | Settled days leave the snapshot for immutable segments. |
| [history-rollups](history-rollups.md) | Each segment has the sums that roll-ups need, in any time zone. |
| [history-loss](history-loss.md) | A file is deleted only for what it contains, and a commit waits for the archive's copy. |
| [audit-log](audit-log.md) | A change and its record are one log entry, and a read has one record an hour. |
| [site-withdrawals](site-withdrawals.md) | An update always sets an entry, and only `withdraw` deletes one. |
| [center-consensus](center-consensus.md) | The ledger is Raft over Pebble. |
| [restart-gate](restart-gate.md) | A restarted node learns from its peers what its disk may have lost, before it votes. |
| [cold-start](cold-start.md) | Four and six nodes resume with one absent, and no rule lets three or five. |
| [center-time](center-time.md) | The time is a median of clocks, and only meters can show that an interval has closed. |
| [provisional-outcomes](provisional-outcomes.md) | A count below the floor is stored unsigned, and only the meters' word lets it expire. |
| [ledger-layout](ledger-layout.md) | Outcomes are stored in blocks of four intervals. |
| [ledger-migration](ledger-migration.md) | Old records are converted once, at the upgrade. This supersedes its first design, which replayed old logs. |
| [decryption-placement](decryption-placement.md) | A node decrypts before it proposes, outside the apply loop. |
| [cutoff-burst](cutoff-burst.md) | Flushes and garbage collection happen before the burst. |
| [secret-cache](secret-cache.md) | Agreed secrets are cached on disk, encrypted. |
| [meter-lookup](meter-lookup.md) | An index of ID hashes finds one of 2.4 million meters in 4 ms instead of 2 s. |
| [restore](restore.md) | A restored center holds every interval that could have settled, until its outcome is imported. Its imports are superseded by log-archive. |
| [restore-drill](restore-drill.md) | The drill checks its preconditions instead of relying on timing. |

## Cryptography

| Entry | Decision |
| --- | --- |
| [masking](masking.md) | A committee removes the sum of the included meters' masks. |
| [pairwise-masks](pairwise-masks.md) | Pairwise masks are rejected, because a late report reveals its reading. |
| [threshold](threshold.md) | The threshold is 43 of 64 holders, and 47 with subtotals, for which it has a proof. |
| [subtotals](subtotals.md) | Each meter has one label, and holders fall back to the total. |
| [reactive](reactive.md) | One flag per epoch adds a second point to each report, and a meter without the value sends nothing. |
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
| [roster-chain](roster-chain.md) | A proposal names the center's roster, and a missed file is superseded. |
| [roster-chain-review](roster-chain-review.md) | An independent review found ten defects in the chain. A backfill's members must not follow the operator's claim. |
| [provisioning-at-scale](provisioning-at-scale.md) | Files are stored by neighborhood, and planned, signed and applied in batches. |
| [roster-sync](roster-sync.md) | The day's changes come from a full export, and a doubtful row retires nobody. |
| [separated-trust](separated-trust.md) | The operator proposes rosters, and an offline authority signs them. |
| [authority-refusals](authority-refusals.md) | The authority refuses by default the rosters that would isolate a home. |
| [committee-exposure](committee-exposure.md) | Retired holders and newcomers are limited to 6 seats each. |
| [roster-queue](roster-queue.md) | The authority merges outstanding changes, and an epoch may have the keys of one that had not begun. Superseded by roster-chain. |
| [roster-order](roster-order.md) | Rosters are ordered by certificate and within an epoch; epoch keys attest the root, which can hand over once. |
| [route-keys](route-keys.md) | The mesh key derives from the set of replicas, and routes are ordered by their key's serial first. |
| [trust-root](trust-root.md) | Meters pin a root of two of three keys, and every key below it rotates. |
| [epoch-keys](epoch-keys.md) | Pads come from a key that lasts one epoch. |
| [erasure](erasure.md) | A meter erases by its own timer, and no clock value disables it. |
| [routine-rotation](routine-rotation.md) | Each neighborhood rotates at its own phase of 30 days. |

## Meters, operators and users

| Entry | Decision |
| --- | --- |
| [meter-components](meter-components.md) | The meter is packages that each own one state. |
| [periods-in-time](periods-in-time.md) | The retention and other periods are durations for intervals of 5 to 15 minutes. |
| [meter-clocks](meter-clocks.md) | A meter verifies a label against the center's time, or holds the reading. It never relabels one. |
| [meter-clock-steps](meter-clock-steps.md) | A meter syncs after each start. Its clock monitor is superseded by live sources. |
| [meter-flash-wear](meter-flash-wear.md) | A commit no longer rewrites the whole state. |
| [meter-input](meter-input.md) | Lines and files give interval energy only, and P1 has one rule against the last accepted telegram. |
| [bad-samples](bad-samples.md) | A reading is refused if one bad sample of a register could explain it. |
| [live-sources](live-sources.md) | A live source states each length, or the meter times a P1 port itself. |
| [supply-outages](supply-outages.md) | An advisory statement in its own datagram, which only counts read. |
| [grid-changes](grid-changes.md) | A new epoch can close a neighborhood or supersede scheduled changes. |
| [api-design](api-design.md) | Each outcome is signed, and the feed is in commit order. |
| [api-queries](api-queries.md) | Queries read the ledger in tiles, in constant memory. |
| [feeder-load](feeder-load.md) | Ratings follow a rename, and peaks come from stored extremes. |
| [dashboard-health](dashboard-health.md) | The ways in which the dashboard looked healthier than the system. |
| [continuous-export](continuous-export.md) | The exporter resumes without a gap or a duplicate, also after a restore. |
| [postgres-export](postgres-export.md) | One statement compares the cursor and inserts a batch, and a table of pending totals keeps sums honest. |
| [coverage-and-liveness](coverage-and-liveness.md) | Every total shows its coverage, and liveness comes from the nodes' contacts. |
| [commissioning](commissioning.md) | Center nodes share link measurements in memory, and judge a collector by its last four intervals. |

## Verification and measurement

| Entry | Decision or finding |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a total at full size, beside its limit, and why the last ones were last. |
| [the-release-at-its-target-size](the-release-at-its-target-size.md) | 10 million meters through a storm, the loss of a site and an outage of the center, and what stands in the way. |
| [chance-failures](chance-failures.md) | Tests that failed by chance: their causes, every attempt, and what can still fail. |
| [release-comparison](release-comparison.md) | The release against `20d2da5b` and the baseline, with each figure that got worse. |
| [earlier-figures](earlier-figures.md) | Tables of earlier commits that the manual no longer has. |
| [runs-of-fresh-seeds](runs-of-fresh-seeds.md) | The release's 77,000 fresh seeds show no wrong or lost total, and 30 other failures. |
| [runs-after-the-redesigns](runs-after-the-redesigns.md) | The fog needs about 6% more CPU and the center 28%, and one of 45,000 seeds loses a total. |
| [production-timing-tests](production-timing-tests.md) | Real processes run at production timing, all at once, and the same files run in virtual time. |
| [one-checker](one-checker.md) | Both simulators share one checker of totals and one radio front end. |
| [reproduction-scripts](reproduction-scripts.md) | Go tests replace the scripts that CI never ran. |
| [independent-check-meters](independent-check-meters.md) | An independent check found eight defects in the label gate and meter input. |
| [independent-check-restore-and-upgrade](independent-check-restore-and-upgrade.md) | Random runs lost nothing, and directed cases found lost totals and commands. |
| [independent-check-history](independent-check-history.md) | An independent check found five defects in history segments, one of which could lose history. |
| [independent-check-subtotals](independent-check-subtotals.md) | Subtotals on relayed meshes were exact under faults, and a mixed mesh without neighbor tables collapses. |
| [independent-check-reactive](independent-check-reactive.md) | Reactive energy on real processes: no wrong total, and two causes of missing meters. |
| [independent-check-tools](independent-check-tools.md) | The audit log, history loss, feeders and the dashboard on real processes: six finds, and two eased tests. |
| [independent-check-self-repair](independent-check-self-repair.md) | 58 real runs with combined faults, the mesh key of substitutes, and a relayed mesh that never returned. |
| [independent-check-growth](independent-check-growth.md) | The history check after the restructuring of the fog found no wrong total. |
| [independent-check-release](independent-check-release.md) | The promises that became weaker, and runs that combine the new features. |
| [simulator](simulator.md) | Simulated meters share event loops and sockets. |
| [deterministic-simulation](deterministic-simulation.md) | Seeded runs use the real state machines and real cryptography. |
| [radio-simulation](radio-simulation.md) | Full-size radio runs start from a copy of one key setup. |
| [unreachable-meters](unreachable-meters.md) | Silence counts only for meters that the fog could reach, or that have retried. Its probes and final dropouts are superseded by late totals. |
| [test-stages](test-stages.md) | Tests with short real-time deadlines do not run beside the simulations. |
| [fault-scenarios](fault-scenarios.md) | What the checkers count as a violation on real processes. |
| [link-models](link-models.md) | The multi-hop model, what a border router can receive, protocol version 2 on it, and the check against the Linux kernel. |
| [outcome-times](outcome-times.md) | The checkers compare every outcome in the feed with real time. |
| [privacy-tests](privacy-tests.md) | Each attack must succeed once its rule is removed. |
| [firmware-from-docs](firmware-from-docs.md) | A second meter, written from the documents, tests them. |
| [cryptographic-review](cryptographic-review.md) | What a review of diagnosis and epoch keys found. |
| [independent-code-reading](independent-code-reading.md) | What a reader who had not written the code found. |
| [independent-history-check](independent-history-check.md) | Clients' recorded histories under faults, checked against each promise. |
| [history-harness-flags](history-harness-flags.md) | Why a second checker flagged totals that keep the promises. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | CPU, latency and traffic before and after the bug fixes. |
| [last-runs](last-runs.md) | Every campaign on the code after the bug fixes, with its failures. |
| [baseline](baseline.md) | The first working cluster, which later versions are compared with. |
| [prio3](prio3.md) | The cost of Prio3Sum, the peer. |
| [scale](scale.md) | The bottlenecks of 2.4 million meters. |
| [fleet-on-real-links](fleet-on-real-links.md) | Protocol version 2 at full size, under real faults, in a soak and over fresh seeds. |

## Bugs

Each entry says who found the bug, its cause, the fix with its cost, and the test. [The known issues](../docs/known-issues.md) list those that are open.
[loosened-tests](loosened-tests.md) judges each test that was changed, and [leads](leads.md) lists what nobody has traced.

| Component | Entries |
| --- | --- |
| [The authority and the planner](bugs/authority/README.md) | 97 |
| [Rosters, routes and keys on their way to the meters](bugs/roster-delivery/README.md) | 47 |
| [Meter input](bugs/meter-input/README.md) | 68 |
| [The meter process and its storage](bugs/meter/README.md) | 14 |
| [Clocks](bugs/clocks/README.md) | 31 |
| [Collection, sealing and the radio](bugs/collection/README.md) | 68 |
| [Fog leadership, replication and storage](bugs/fog-replication/README.md) | 49 |
| [Diagnosis](bugs/diagnosis/README.md) | 19 |
| [Center administration and upgrades](bugs/center/README.md) | 43 |
| [Backup and restore](bugs/restore/README.md) | 67 |
| [Feeder and name changes](bugs/sites/README.md) | 5 |
| [The API and its clients](bugs/api/README.md) | 38 |
| [Exports and `verify`](bugs/export/README.md) | 41 |
| [Access and the audit log](bugs/access/README.md) | 6 |
| [Tests and the simulator](bugs/tests/README.md) | 11 |
