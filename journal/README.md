# Journal

One entry per design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the
code of its time. The [manual](../README.md#documentation) describes today's.

## Radio

| Entry | Decision |
| --- | --- |
| [closed-loop-collection](closed-loop-collection.md) | The fog paces its requests by a congestion window for each collector, and has no link settings. |
| [unasked-reports](unasked-reports.md) | A meter sends each report once unasked, at a time that the fog assigns. |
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
| [late-totals](late-totals.md) | A total below the floor stays open, and is sealed when its meters return. |
| [replication](replication.md) | Views with a leader. Superseded by acks after the freeze. |
| [view-model](view-model.md) | A model of those views. Superseded by the leadership model. |
| [diagnosis](diagnosis.md) | Weighted group tests find faulty meters. |
| [range-proof](range-proof.md) | A range proof on demand, not rotating exclusion, finds a reading out of range. |
| [fog-storage](fog-storage.md) | Reports go to an append-only log instead of Pebble. |
| [fog-cpu](fog-cpu.md) | Wake-ups cost more than cryptography, so the fog batches. |
| [placement](placement.md) | Replicas are chosen per substation, largest first. |
| [transport](transport.md) | Timeouts between nodes follow the measured round trip. |

## Center

| Entry | Decision |
| --- | --- |
| [rolling-upgrades](rolling-upgrades.md) | A replicated cluster version gates each new command and format, until the operator finalizes. |
| [log-archive](log-archive.md) | An archive pulls the center's log, operators' changes wait for it, and its counter orders restores. |
| [site-withdrawals](site-withdrawals.md) | An update always sets an entry, and only `withdraw` deletes one. |
| [center-consensus](center-consensus.md) | The ledger is Raft over Pebble. |
| [restart-gate](restart-gate.md) | A restarted node learns from its peers what its disk may have lost, before it votes. |
| [cold-start](cold-start.md) | Four and six nodes resume with one absent. |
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
| [roster-chain](roster-chain.md) | A proposal names the center's roster, and a missed file is superseded. |
| [roster-chain-review](roster-chain-review.md) | An independent review found ten defects in the chain. A backfill's members must not follow the operator's claim. |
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
| [meter-clocks](meter-clocks.md) | A meter verifies a label against the center's time, or holds the reading. It never relabels one. |
| [meter-clock-steps](meter-clock-steps.md) | A meter syncs after each start. Its clock monitor is superseded by live sources. |
| [meter-flash-wear](meter-flash-wear.md) | A commit no longer rewrites the whole state. |
| [meter-input](meter-input.md) | Lines and files give interval energy only, and P1 has one rule against the last accepted telegram. |
| [bad-samples](bad-samples.md) | A reading is refused if one bad sample of a register could explain it. |
| [live-sources](live-sources.md) | A live source states each length, or the meter times a P1 port itself. |
| [grid-changes](grid-changes.md) | A new epoch can close a neighborhood or supersede scheduled changes. |
| [api-design](api-design.md) | Each outcome is signed, and the feed is in commit order. |
| [api-queries](api-queries.md) | Queries read the ledger in tiles, in constant memory. |
| [continuous-export](continuous-export.md) | The exporter resumes without a gap or a duplicate, also after a restore. |
| [coverage-and-liveness](coverage-and-liveness.md) | Every total shows its coverage, and liveness comes from the nodes' contacts. |
| [commissioning](commissioning.md) | Center nodes share link measurements in memory, and judge a collector by its last four intervals. |

## Verification and measurement

| Entry | Decision or finding |
| --- | --- |
| [production-timing-tests](production-timing-tests.md) | Real processes run at production timing, all at once, and the same files run in virtual time. |
| [one-checker](one-checker.md) | Both simulators share one checker of totals and one radio front end. |
| [reproduction-scripts](reproduction-scripts.md) | Go tests replace the scripts that CI never ran. |
| [independent-check-meters](independent-check-meters.md) | An independent check found eight defects in the label gate and meter input. |
| [independent-check-restore-and-upgrade](independent-check-restore-and-upgrade.md) | Random runs lost nothing, and directed cases found lost totals and commands. |
| [independent-check-growth](independent-check-growth.md) | The history check after the restructuring of the fog found no wrong total. |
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

| Entry | Bug |
| --- | --- |
| [ambiguous-rows-spare-file](bug-ambiguous-rows-spare-file.md) | A file with many unquoted commas was no longer refused |
| [authority-clock-erases-epoch](bug-authority-clock-erases-epoch.md) | One signing with the authority's clock ahead made all meters erase the epoch in force |
| [authority-holder-limit-bypass](bug-authority-holder-limit-bypass.md) | The authority signed the removal of 12 of 64 holders without an exception |
| [backfill-enrolls-twice](bug-backfill-enrolls-twice.md) | A backfill enrolled a meter in two neighborhoods |
| [backfill-holders-outlast-rule](bug-backfill-holders-outlast-rule.md) | A backfill's holders kept their keys after the rule `holders` had released them |
| [backfill-omits-expired-dropouts](bug-backfill-omits-expired-dropouts.md) | A new fog disk got no copy of a dropout that had just expired |
| [backfill-seats-carried-removals](bug-backfill-seats-carried-removals.md) | Up to 12 holders of a backfill could retire without an exception |
| [backfill-spends-moved-key](bug-backfill-spends-moved-key.md) | A meter with earlier firmware never arrived from an expired neighborhood |
| [backlog-behind-late-reports](bug-backlog-behind-late-reports.md) | Withheld totals waited until a meter had sent every newer report |
| [backlog-cpu-collapse](bug-backlog-cpu-collapse.md) | The drain of a backlog took quadratic time |
| [backlog-encryption-blocks-meter](bug-backlog-encryption-blocks-meter.md) | A meter encrypted its whole backlog before it sent or answered anything |
| [backlog-window-never-grows](bug-backlog-window-never-grows.md) | A backlog drained at whatever window it began with |
| [bad-line-ends-meter](bug-bad-line-ends-meter.md) | A line such as `null,null,null,null` ended the meter |
| [bad-run-at-file-boundary](bug-bad-run-at-file-boundary.md) | A bad run at the boundary of two register files gave wrong readings |
| [bad-run-at-file-start](bug-bad-run-at-file-start.md) | A bad run in the first rows of a register file gave wrong readings |
| [builds-delay-real-time-tests](bug-builds-delay-real-time-tests.md) | Builds ran beside the tests with real-time deadlines |
| [burst-collapses-mesh](bug-burst-collapses-mesh.md) | The unasked reports collapsed a multi-hop mesh in every interval |
| [cached-missing-forward-route](bug-cached-missing-forward-route.md) | A fog node cached that a leaving meter had no destination |
| [cancellation-advances-join](bug-cancellation-advances-join.md) | A cancellation brought a second move forward without the rule `overlap` |
| [cancellation-hides-removal](bug-cancellation-hides-removal.md) | A cancellation hid a removal or a move from the rules |
| [cancelled-closure-lacks-backfill](bug-cancelled-closure-lacks-backfill.md) | The cancellation of an expired neighborhood's closure had no backfill |
| [cancelled-split-applies-one-side](bug-cancelled-split-applies-one-side.md) | The file of a cancelled split was half applied after its cancellation |
| [cancelled-split-stays-queued](bug-cancelled-split-stays-queued.md) | The proposal of a cancelled split stayed in the planner's queue |
| [capped-backlog-behind-nat](bug-capped-backlog-behind-nat.md) | A backlog beyond the fog's memory was late behind a NAT, and lacked live meters |
| [certificate-rotate-interrupted](bug-certificate-rotate-interrupted.md) | An interrupted `certificate rotate` locked the operator out |
| [checkers-miss-omitted-meters](bug-checkers-miss-omitted-meters.md) | The checkers accepted totals that kept omitting healthy meters |
| [client-keeps-replaced-ca](bug-client-keeps-replaced-ca.md) | A running API client kept the CA that it had started with |
| [client-no-failover-mid-page](bug-client-no-failover-mid-page.md) | A client did not fail over in the middle of a page |
| [client-waits-for-unreachable-node](bug-client-waits-for-unreachable-node.md) | One unreachable node hung clients for 135 s |
| [clock-step-evicts-newest-page](bug-clock-step-evicts-newest-page.md) | A short clock error made a meter refuse up to 32 intervals |
| [closed-event-pipe](bug-closed-event-pipe.md) | The meter died when the reader of its events exited |
| [closed-neighborhood-reopens](bug-closed-neighborhood-reopens.md) | A closed neighborhood reopened under the authority's next certificate |
| [closure-cannot-be-cancelled](bug-closure-cannot-be-cancelled.md) | A closure that superseded a renewal could not be cancelled |
| [collector-cut-from-leader](bug-collector-cut-from-leader.md) | A collector that lost its route to the leader was never served through another replica |
| [collector-cut-from-two-of-five](bug-collector-cut-from-two-of-five.md) | With five replicas, a collector that reached three was left out |
| [collector-on-time-in-outage](bug-collector-on-time-in-outage.md) | A mesh whose fog nodes were down read "on time" |
| [concurrent-center-changes](bug-concurrent-center-changes.md) | Overlapping changes of center nodes left a wrong list in every `config.yaml` |
| [concurrent-fog-replacements](bug-concurrent-fog-replacements.md) | Overlapping `node replace` commands chose the same fog number |
| [concurrent-mesh-changes](bug-concurrent-mesh-changes.md) | Of two concurrent `mesh set` commands, one confirmed change could be lost |
| [concurrent-token-creation](bug-concurrent-token-creation.md) | Concurrent `token create` commands replaced each other's token |
| [confirmation-waits-behind-pass](bug-confirmation-waits-behind-pass.md) | A total with wrong holders waited for the tests of all meters |
| [copy-backlog-repeats-pages](bug-copy-backlog-repeats-pages.md) | A backlog of outcome copies crossed the backhaul once for each exchange |
| [cut-leader-delays-total](bug-cut-leader-delays-total.md) | A leader that lost its meter link added over 3 s |
| [cut-off-node-serves-revoked-token](bug-cut-off-node-serves-revoked-token.md) | A cut-off node served its feed to a revoked token (K20) |
| [dark-meter-refuses-backfill](bug-dark-meter-refuses-backfill.md) | A meter that first saw a backfill epoch after its end refused it |
| [dark-meters-block-small-window](bug-dark-meters-block-small-window.md) | Requests to dark meters left a multi-hop mesh idle |
| [dark-meters-fill-window](bug-dark-meters-fill-window.md) | Requests to dark meters delayed the seal after a failover |
| [dark-through-two-epochs](bug-dark-through-two-epochs.md) | A meter that was dark through two epochs or a reset never synced |
| [dashboard-proxy-drops-filter](bug-dashboard-proxy-drops-filter.md) | The dashboard's proxy dropped a malformed filter |
| [dead-collector-keeps-acks](bug-dead-collector-keeps-acks.md) | A collector that failed with queued acks blocked them, and the primary's return |
| [discarded-split-blocks-earlier-change](bug-discarded-split-blocks-earlier-change.md) | A discarded split blocked an earlier reset or rotation of its source |
| [dismissed-hold-skips-copies](bug-dismissed-hold-skips-copies.md) | A restore lost the late totals of a dismissed hold |
| [distant-reset-leaves-gap](bug-distant-reset-leaves-gap.md) | A reset long after the roster's expiry left a gap |
| [downtime-hides-correction](bug-downtime-hides-correction.md) | A downtime cancelled the correction of a fast clock |
| [drain-after-restore-fails](bug-drain-after-restore-fails.md) | A drain that a restore had undone could not be repeated |
| [drain-counts-dead-node](bug-drain-counts-dead-node.md) | `node drain` counted a voter without power as connected, and destroyed the quorum |
| [drain-keeps-only-dead-replica](bug-drain-keeps-only-dead-replica.md) | `node drain` left a mesh with only a dead replica that its meters knew |
| [drain-repeated-skips-handover](bug-drain-repeated-skips-handover.md) | A repeated `node drain` did not wait for the new replica |
| [drill-holds-provisional-totals](bug-drill-holds-provisional-totals.md) | A restore lost every provisional total |
| [dropped-epoch-crashes-leader](bug-dropped-epoch-crashes-leader.md) | An epoch that was dropped at a close could crash the leader |
| [dropped-epoch-report-retried](bug-dropped-epoch-report-retried.md) | A meter retried a report of a dropped epoch until the next roster change |
| [dst-week-refused](bug-dst-week-refused.md) | A file in local time was refused in the week in which summer time ends |
| [duplicate-row-in-repeated-hour](bug-duplicate-row-in-repeated-hour.md) | A duplicated last row of the repeated hour counted in both passes |
| [early-answer-counts-as-silence](bug-early-answer-counts-as-silence.md) | An answer before the end of the burst made a live meter count as silent sooner |
| [early-register-line](bug-early-register-line.md) | A register line with the time of the next close shifted every reading |
| [echo-timeout-postpones-request](bug-echo-timeout-postpones-request.md) | After a change of gateway, the meters that had missed an echo were asked last |
| [empty-majority-resumes](bug-empty-majority-resumes.md) | A center whose disks were mostly empty resumed from a survivor that lagged |
| [epoch-key-used-by-two-neighborhoods](bug-epoch-key-used-by-two-neighborhoods.md) | Two neighborhoods held a meter's one unused epoch key |
| [excluded-relay-report-unacked](bug-excluded-relay-report-unacked.md) | A relay's reading that missed its seal had no final answer for minutes |
| [expired-roster-cannot-be-extended](bug-expired-roster-cannot-be-extended.md) | The totals between an expiry and the next epoch were lost |
| [expired-roster-without-backfill](bug-expired-roster-without-backfill.md) | A reset, a closure or a large removal lost the totals since an expiry |
| [explain-after-closure](bug-explain-after-closure.md) | `explain` called an interval after a closure pending |
| [export-exits-after-rewind](bug-export-exits-after-rewind.md) | The export exited if the center stopped while it repaired a file |
| [export-exits-on-new-urls](bug-export-exits-on-new-urls.md) | The export exited when its configuration listed other center nodes |
| [export-rewrites-moved-days](bug-export-rewrites-moved-days.md) | The export wrote the day files that were moved away again |
| [export-short-day-file-gap](bug-export-short-day-file-gap.md) | The export left a gap in a day file that was shorter than its synced size |
| [export-spins-on-disk-error](bug-export-spins-on-disk-error.md) | With a full disk the export retried without delay |
| [exporting-node-memory](bug-exporting-node-memory.md) | The memory of an exporting center node rose (K19) |
| [extension-bypasses-closure-rule](bug-extension-bypasses-closure-rule.md) | An extension bypassed the rules `closure` and `holders` |
| [extension-spends-next-key](bug-extension-spends-next-key.md) | The extension of an expired roster spent a key of the next epoch |
| [failover-keeps-suspects](bug-failover-keeps-suspects.md) | After a failover, a published total left every meter a suspect |
| [false-not-enrolled](bug-false-not-enrolled.md) | A meter called itself not enrolled after a round trip |
| [fast-boot-drops-backlog](bug-fast-boot-drops-backlog.md) | A boot with a fast clock drops a true backlog |
| [fast-clock-reading-published](bug-fast-clock-reading-published.md) | A reading from a fast clock was published later, in place of the right one |
| [fault-within-late-gap](bug-fault-within-late-gap.md) | Late lines that began within a run of bad samples gave wrong readings |
| [feed-stale-feeder-after-snapshot](bug-feed-stale-feeder-after-snapshot.md) | The feed served final rows with an old feeder while a snapshot was loaded |
| [feed-stays-on-aborting-node](bug-feed-stays-on-aborting-node.md) | The feed never left a node whose response bodies failed |
| [filtered-rollup-final-changes](bug-filtered-rollup-final-changes.md) | A neighborhood's roll-up that was selected by feeder was final in mid-day |
| [final-event-lost](bug-final-event-lost.md) | A reading had no final event if the meter was killed while it settled |
| [final-rollup-changes](bug-final-rollup-changes.md) | A feeder's roll-up was final and complete in mid-period, and then changed |
| [finer-rows-recorded](bug-finer-rows-recorded.md) | A row for part of an interval was recorded as its whole reading |
| [first-day-rollup-absent](bug-first-day-rollup-absent.md) | A neighborhood's first day had no roll-up if the range ended before its first interval |
| [follower-fence-stall](bug-follower-fence-stall.md) | One heartbeat with an invented fence stopped the leader for good |
| [follower-memory](bug-follower-memory.md) | The reports of one mesh stopped the late totals of another |
| [follower-report-injection](bug-follower-report-injection.md) | A follower could make later totals undecodable with invented reports |
| [follower-trusts-leader-without-center](bug-follower-trusts-leader-without-center.md) | The only replica with the center never took over while a peer reached the leader |
| [followers-ignore-moved-meter](bug-followers-ignore-moved-meter.md) | Followers ignored a meter that was dark during its move |
| [followers-ignore-new-neighborhood](bug-followers-ignore-new-neighborhood.md) | Followers without the center relayed nothing for a new neighborhood |
| [forged-epoch-after-short-absence](bug-forged-epoch-after-short-absence.md) | A meter that returned soon after a reset reported under the forged epoch |
| [forged-epoch-report-undecodable](bug-forged-epoch-report-undecodable.md) | A meter that missed a reset made totals of the genuine epoch undecodable |
| [forged-manifest-silences-meter](bug-forged-manifest-silences-meter.md) | One forged manifest silenced a meter for several intervals |
| [forward-route-delays-revocation](bug-forward-route-delays-revocation.md) | A forward route delayed a meter's revocation of a certificate |
| [forwarder-drops-new-neighborhood](bug-forwarder-drops-new-neighborhood.md) | A forwarding replica without the center dropped a new neighborhood's datagrams |
| [freezes-fill-slow-backhaul](bug-freezes-fill-slow-backhaul.md) | On a slow backhaul, a backlog stopped all totals of a mesh |
| [frozen-set-breaks-old-followers](bug-frozen-set-breaks-old-followers.md) | During the fog's upgrade, one frozen total stopped a mesh's receipts |
| [full-disk-drops-export-link](bug-full-disk-drops-export-link.md) | A start on a full disk made a killed export repeat its batch |
| [full-disk-then-move](bug-full-disk-then-move.md) | The export repeated rows if its full disk was freed by moving the day file away |
| [full-stdout-pipe](bug-full-stdout-pipe.md) | A meter whose output was not read stopped, and ignored SIGTERM |
| [future-counts-read-withheld](bug-future-counts-read-withheld.md) | After center clocks were ahead, healthy totals read `withheld` from their close on |
| [gap-confirms-offset](bug-gap-confirms-offset.md) | The energy of a whole gap confirmed a register's jump |
| [gap-outlasts-spike](bug-gap-outlasts-spike.md) | After a gap of over a day, a register that fell was accepted at once |
| [gateway-without-leader-serves-nobody](bug-gateway-without-leader-serves-nobody.md) | Meters that reached only a follower without the leader were not served |
| [gmt-suffix-in-london](bug-gmt-suffix-in-london.md) | Times that end in `GMT` were refused on a device in London |
| [header-without-wh](bug-header-without-wh.md) | Lines under a header in W, kW or `[kWh]` were read as Wh |
| [held-totals-coverage-100](bug-held-totals-coverage-100.md) | A held total had `enrolled_count` 0 |
| [hidden-rows-spare-low-sample](bug-hidden-rows-spare-low-sample.md) | A stale last row became the baseline of the next file |
| [hourly-rows-recorded](bug-hourly-rows-recorded.md) | Hourly rows were recorded as single intervals |
| [idle-leader-delays-receipt](bug-idle-leader-delays-receipt.md) | An idle leader gave the receipt for a repeated report up to 30 s late |
| [idle-register-refuses-forever](bug-idle-register-refuses-forever.md) | One or two bad samples of an idle register still ended a meter's readings |
| [idle-register-suspicion](bug-idle-register-suspicion.md) | An idle export register stopped all readings, or let wrong ones pass |
| [idle-spike-refuses-forever](bug-idle-spike-refuses-forever.md) | After a rising spike in an idle export, no reading was accepted again |
| [import-changes-rollup-outside-hold](bug-import-changes-rollup-outside-hold.md) | An import changed a final roll-up outside the hold |
| [import-drops-missing-meters](bug-import-drops-missing-meters.md) | An imported withheld row lost its missing meters |
| [irregular-row-defeats-file-checks](bug-irregular-row-defeats-file-checks.md) | One irregular row defeated each of three checks of a readings file |
| [jitter-collapses-window](bug-jitter-collapses-window.md) | Wide jitter with loss kept the window at one request |
| [jump-before-low-run](bug-jump-before-low-run.md) | A true jump hid a later bad run |
| [k3-dark-meter-stays-missing](bug-k3-dark-meter-stays-missing.md) | A meter that was dark during a move or a change of replicas stayed missing |
| [kept-replica-relays-to-old-leader](bug-kept-replica-relays-to-old-leader.md) | After a move, a replica without the center relayed reports to the old leader |
| [killed-export-then-move](bug-killed-export-then-move.md) | The export repeated rows if it was killed and its day file was then moved away |
| [large-rising-spike-refuses-forever](bug-large-rising-spike-refuses-forever.md) | Two wrong lines in an idle register ended a meter's readings |
| [large-row-disables-comma-check](bug-large-row-disables-comma-check.md) | One row of `10,412` made every `1,412` count as 1 Wh |
| [last-holder-misses-deadline](bug-last-holder-misses-deadline.md) | Four losses of the last needed holder made a total miss its deadline |
| [late-cancellation-retires-split](bug-late-cancellation-retires-split.md) | A split's cancellation that was signed late retired the split's meters |
| [late-closure-lacks-backfill](bug-late-closure-lacks-backfill.md) | A closure over 7 days after an expiry lost totals without a refusal |
| [late-failure-probation](bug-late-failure-probation.md) | A corrupt report in a late total put the healthy meters on probation |
| [late-import-keeps-backup-feeder](bug-late-import-keeps-backup-feeder.md) | A total that is published again before its import gets the backup's feeder (partly open) |
| [late-key-for-dropped-epoch](bug-late-key-for-dropped-epoch.md) | A returning meter retried the late key of a dropped epoch |
| [late-key-notices-dropped](bug-late-key-notices-dropped.md) | The link's queue dropped most notices of late keys |
| [late-key-waits-for-manifest](bug-late-key-waits-for-manifest.md) | A total waited for a manifest to every holder that lacked a late key |
| [late-reset-reopens-closure](bug-late-reset-reopens-closure.md) | A reset that was signed late reopened a closed neighborhood |
| [late-total-omits-returning-meters](bug-late-total-omits-returning-meters.md) | A late total was sealed while its meters were still returning |
| [late-total-omits-syncing-meters](bug-late-total-omits-syncing-meters.md) | A late total was sealed without live meters that were fetching a roster |
| [late-total-omits-unasked-meters](bug-late-total-omits-unasked-meters.md) | A late total was sealed without live meters that an overloaded link had no room to ask |
| [later-fault-lifts-gap-bounds](bug-later-fault-lifts-gap-bounds.md) | A fault after a gap removed the lower bound of its late samples |
| [later-file-lacks-extension](bug-later-file-lacks-extension.md) | A later signed file lacked an unapplied extension |
| [later-removals-block-swap](bug-later-removals-block-swap.md) | Removals after an erasure made an earlier one need an exception |
| [learner-gives-time-to-fog](bug-learner-gives-time-to-fog.md) | Fog clocks set the center's time while a dead center node's successor was not started |
| [learners-block-readiness](bug-learners-block-readiness.md) | Center nodes that were added and not started kept every restarted voter unready |
| [line-without-outage](bug-line-without-outage.md) | A line without `outage_s` passed from a mean of 40 W (K22) |
| [loaded-reports-delay-seal](bug-loaded-reports-delay-seal.md) | A new leader took its stored reports for returning meters |
| [localtime-zone-differs](bug-localtime-zone-differs.md) | `time_zone=localtime` gave each node's own zone |
| [log-forged-frame](bug-log-forged-frame.md) | One flipped bit in a frame header made the log replay a meter's bytes as a frame |
| [log-line-ends-meter](bug-log-line-ends-meter.md) | A log message of the source ended the meter, and leaked its reading |
| [log-zeroed-tail](bug-log-zeroed-tail.md) | A fog log whose end was zeroed reported no damage |
| [long-query-aborted](bug-long-query-aborted.md) | A query that computed for 90 s was aborted over HTTP/2 |
| [long-row-accepted](bug-long-row-accepted.md) | A number with an unquoted comma was cut at the comma |
| [lost-disks-recover-late](bug-lost-disks-recover-late.md) | Totals recovered too late after the loss of every fog disk |
| [low-sample-refuses-true-rows](bug-low-sample-refuses-true-rows.md) | A low sample near the end of a file cost the true rows before it |
| [majority-waits-for-overdue-total](bug-majority-waits-for-overdue-total.md) | Three healthy replicas of five replaced a leader without the center only after the deadline |
| [majority-without-meters-keeps-mesh](bug-majority-without-meters-keeps-mesh.md) | A majority that heard no meter kept the mesh from the replica that heard them all |
| [malformed-report-finalizes](bug-malformed-report-finalizes.md) | A malformed report made an earlier, correct total undecodable |
| [merge-after-renewal](bug-merge-after-renewal.md) | A merge waits for keys after a renewal (open) |
| [merge-backfill-old-firmware](bug-merge-backfill-old-firmware.md) | A merge of an expired neighborhood stopped the totals of its destination |
| [merge-cancellation-lacks-keys](bug-merge-cancellation-lacks-keys.md) | A merge could not be cancelled soon after it was applied |
| [meter-cut-from-leader](bug-meter-cut-from-leader.md) | A meter that reached both followers but not the leader was left out of nearly every total |
| [metrics-meter-ids](bug-metrics-meter-ids.md) | The metrics port named quarantined meters |
| [minority-clock-expires-totals](bug-minority-clock-expires-totals.md) | Wrong center clocks and one meter that shared them expired future totals |
| [minority-leaders-alternate](bug-minority-leaders-alternate.md) | Behind a NAT, leaders without a majority replaced each other (partly open) |
| [mislabelled-reading](bug-mislabelled-reading.md) | A meter reported the readings of a wrong clock after that clock was corrected |
| [missed-file-postpones-weeks](bug-missed-file-postpones-weeks.md) | After a missed file, a scheduled retirement postponed the next change by weeks |
| [missed-file-prevents-backfill](bug-missed-file-prevents-backfill.md) | One missed file prevented the backfill of an expired roster |
| [missed-merge-blocks-renewal](bug-missed-merge-blocks-renewal.md) | After a missed merge, the authority refused the whole fleet's renewal |
| [missed-reset-marks-keys-stale](bug-missed-reset-marks-keys-stale.md) | A missed reset after a missed epoch blocked each renewal |
| [missed-split-blocks-reset](bug-missed-split-blocks-reset.md) | After a missed split, the center refused every reset of its source |
| [move-across-certificate-rotation](bug-move-across-certificate-rotation.md) | Moved meters refused their destination's roster after a new certificate |
| [move-after-center-key-rotation](bug-move-after-center-key-rotation.md) | A moved meter refused its forward route after `center rotate-keys` |
| [move-before-scheduled-removal](bug-move-before-scheduled-removal.md) | A meter got no forward route to an enrollment with a scheduled end |
| [move-during-export-recovery](bug-move-during-export-recovery.md) | A day file that was moved while a killed export restarted lost rows, or was repeated |
| [move-from-expired-roster-bypasses-holders](bug-move-from-expired-roster-bypasses-holders.md) | A move out of an expired roster bypassed the rule `holders` |
| [move-while-cut-from-center](bug-move-while-cut-from-center.md) | Removed replicas that were cut off from the center were not merged |
| [moved-meter-drops-readings](bug-moved-meter-drops-readings.md) | A moved meter deleted its readings as not enrolled |
| [nat-diagnosis-omits-healthy](bug-nat-diagnosis-omits-healthy.md) | Behind a NAT, one failed decryption kept healthy meters out of later totals |
| [nat-failover-forgets-failed-total](bug-nat-failover-forgets-failed-total.md) | A new leader cleared the meter that had spoiled a total, without probation |
| [nat-follower-failure-after-failback](bug-nat-follower-failure-after-failback.md) | Behind a NAT, a follower's failure after a failback delayed a total by 12 s |
| [nat-informed-leader-omits-meters](bug-nat-informed-leader-omits-meters.md) | Behind a NAT, a lone leader that no longer waited for receipts left out live meters |
| [nat-intermittent-meter](bug-nat-intermittent-meter.md) | Behind a NAT, a meter with an intermittent fault was never found |
| [nat-lone-leader-omits-receipted](bug-nat-lone-leader-omits-receipted.md) | Behind a NAT, a lone leader left out live meters that had receipts |
| [nat-polls-after-outage](bug-nat-polls-after-outage.md) | Holders' polls kept a slow mesh behind a NAT collapsed |
| [nat-replay-redirect](bug-nat-replay-redirect.md) | Behind a NAT, a replay redirected a meter's requests |
| [nat-retries-avoid-leader](bug-nat-retries-avoid-leader.md) | Behind a NAT, retries never returned to a live leader |
| [nat-retry-after-failover](bug-nat-retry-after-failover.md) | Behind a NAT, a failover added over 3 s |
| [nat-retry-delay](bug-nat-retry-delay.md) | One meter's `retry_delay` delayed a mesh's late totals |
| [new-certificate-erases-scheduled-key](bug-new-certificate-erases-scheduled-key.md) | Joining meters erased their scheduled epoch's key under a new certificate |
| [new-register-drop-hidden](bug-new-register-drop-hidden.md) | A file's new export that failed to 0 gave wrong readings |
| [odd-cluster-cold-start](bug-odd-cluster-cold-start.md) | After a cold start, 3 or 5 center nodes need every voter (K15, open) |
| [offline-backup-lacks-applied-roster](bug-offline-backup-lacks-applied-roster.md) | An offline backup lacked a confirmed roster |
| [offline-backup-prefers-stale-node](bug-offline-backup-prefers-stale-node.md) | The rule for choosing an offline backup selected a disk from before a restore |
| [offline-backup-prints-old-history](bug-offline-backup-prints-old-history.md) | `center backup-offline` printed the history from before its log replay |
| [offsets-table-size](bug-offsets-table-size.md) | One record of the wrong size blocked all share offsets of an epoch |
| [old-epoch-quarantine](bug-old-epoch-quarantine.md) | A repaired meter stayed out of the late totals of the previous epoch |
| [old-hold-has-final-rollups](bug-old-hold-has-final-rollups.md) | Roll-ups were final inside a hold that an earlier release had begun |
| [old-majority-returns](bug-old-majority-returns.md) | Machines that a restore had left out formed a second center |
| [old-rows-evict-current-readings](bug-old-rows-evict-current-readings.md) | Old rows evicted the newest readings |
| [one-bad-line-ends-meter](bug-one-bad-line-ends-meter.md) | One bad line or stray quote ended the meter |
| [one-sided-move](bug-one-sided-move.md) | A later signed file carried one side of a move |
| [open-file-drops-export-link](bug-open-file-drops-export-link.md) | On a full disk, the export dropped the link of a file that a reader had open |
| [open-interval-line](bug-open-interval-line.md) | A line for the interval that had just opened was accepted |
| [outage-end-noticed-late](bug-outage-end-noticed-late.md) | The drain of a backlog began up to 7.5 s after the link's return |
| [outage-end-omits-paused-meters](bug-outage-end-omits-paused-meters.md) | Behind a NAT, the totals of a center outage lacked live meters |
| [outage-test-ends-before-meter-event](bug-outage-test-ends-before-meter-event.md) | The outage test resumed the fog nodes before a meter had noticed |
| [outage-unanswered-manifests](bug-outage-unanswered-manifests.md) | In an outage of the center, no manifest request got a reply |
| [overwritten-day-file-loses-rows](bug-overwritten-day-file-loses-rows.md) | A day file that was put back over a newer one lost the newer one's rows |
| [p1-pipe-never-reopened](bug-p1-pipe-never-reopened.md) | A `--p1` meter kept reading a deleted pipe |
| [p1-replacement](bug-p1-replacement.md) | A new meter with an idle tariff gave no readings |
| [p1-starting-interval-reported](bug-p1-starting-interval-reported.md) | A `--p1` meter reported the interval in which it started |
| [parquet-int96](bug-parquet-int96.md) | `fogsum verify` refused a true export with Spark's timestamps |
| [partial-partition-adds-timeouts](bug-partial-partition-adds-timeouts.md) | A partial partition of the leader delays a total by over 3 s |
| [pause-lost-at-new-epoch](bug-pause-lost-at-new-epoch.md) | The totals of an epoch that began during a center outage omitted paused meters |
| [paused-center-delays-commands](bug-paused-center-delays-commands.md) | A paused center node delayed each operator command by 30 s |
| [paused-center-delays-status](bug-paused-center-delays-status.md) | A paused center node delayed `status` by 16 s, and its drain by 30 s |
| [paused-center-replays-change](bug-paused-center-replays-change.md) | A paused center node applied an abandoned change, and revived a revoked token |
| [paused-meter-stale-manifest](bug-paused-meter-stale-manifest.md) | A paused meter took a stale manifest as current, and lost its readings since a rotation |
| [planner-passes-refused-proposal](bug-planner-passes-refused-proposal.md) | The authority can refuse a proposal that the planner has passed (K18, open) |
| [planner-refuses-missed-merge-remedy](bug-planner-refuses-missed-merge-remedy.md) | After a missed merge, the planner refused the prescribed rotation |
| [postponed-rewiring-dropped](bug-postponed-rewiring-dropped.md) | A postponed feeder change was dropped |
| [previous-archive-hides-removal](bug-previous-archive-hides-removal.md) | Two fixes of the rule `holders` missed what the fourth release had signed |
| [previous-missed-file-lacks-backfill](bug-previous-missed-file-lacks-backfill.md) | A missed amendment of the fourth release prevented the backfill |
| [previous-missed-move-one-sided](bug-previous-missed-move-one-sided.md) | A missed move of the fourth release stayed one-sided after the upgrade |
| [price-column-read-as-energy](bug-price-column-read-as-energy.md) | `Export (€/kWh)` was read as energy |
| [probation-backlog](bug-probation-backlog.md) | A quarantined meter's untested reports spoiled provisional totals |
| [probation-lost-at-rotation](bug-probation-lost-at-rotation.md) | Probation did not cross an epoch boundary when a total was late |
| [provisional-incarnation-takeover](bug-provisional-incarnation-takeover.md) | A follower replaced a working leader because of an old provisional incarnation |
| [put-back-file-truncated](bug-put-back-file-truncated.md) | The export truncated a day file that was put back after a crash |
| [put-back-repeats-late-rows](bug-put-back-repeats-late-rows.md) | Putting a day file back repeated late rows that had been moved away |
| [queue-across-center-key-rotation](bug-queue-across-center-key-rotation.md) | Outstanding roster changes did not survive a rotation of the center's keys |
| [queue-delay-disputes-clocks](bug-queue-delay-disputes-clocks.md) | A queue made the meters' clocks look wrong, and their samples slowed a backlog |
| [queued-retirement-lost](bug-queued-retirement-lost.md) | The retirement of a meter with a queued move had no effect |
| [random-roster-sequences](bug-random-roster-sequences.md) | Six ways to lose a meter, to enroll it twice, or to block a renewal |
| [readded-fog-node-never-registers](bug-readded-fog-node-never-registers.md) | A running fog node that was added again after a restore never registered |
| [reading-in-duration-error](bug-reading-in-duration-error.md) | A reading in the wrong field appeared in an event |
| [reading-in-refused-event](bug-reading-in-refused-event.md) | A `refused` event printed a reading |
| [reading-survives-erasure](bug-reading-survives-erasure.md) | The last reading of a register source outlived its erasure |
| [receipt-under-stale-state](bug-receipt-under-stale-state.md) | A new leader could give a receipt for a total that was already frozen |
| [receipts-lost-in-substation-move](bug-receipts-lost-in-substation-move.md) | A change of a neighborhood's replicas deleted receipted reports |
| [refused-keygen-changes-owner](bug-refused-keygen-changes-owner.md) | A refused `meter keygen` by root made the state unreadable |
| [refused-split-blocks-source](bug-refused-split-blocks-source.md) | A signed move into a new neighborhood could not be given up, and blocked its source |
| [register-as-readings](bug-register-as-readings.md) | A register below 250 kWh was published as readings (K11) |
| [register-backfill-silently-skipped](bug-register-backfill-silently-skipped.md) | Samples that filled a large gap were skipped without an event |
| [register-offset-across-files](bug-register-offset-across-files.md) | A register that was 100 kWh too high until the next file gave a reading of 100 kWh |
| [relay-address-lost-with-disks](bug-relay-address-lost-with-disks.md) | A relay was left out if every replica lost its new address |
| [relay-address-stays-lost](bug-relay-address-stays-lost.md) | Totals lacked relays whose address the fog had lost |
| [relay-announcements-collapse-collection](bug-relay-announcements-collapse-collection.md) | The announcements of restarted relays collapsed a collection |
| [relay-late-ack](bug-relay-late-ack.md) | A relay that missed a total got its `too_late` over 15 minutes later |
| [relay-misses-new-epoch](bug-relay-misses-new-epoch.md) | At a new epoch, the fog could not ask a relay that had not synced |
| [relay-restart](bug-relay-restart.md) | A restarted relay did not hand over its report |
| [relay-syncs-collapse-short-intervals](bug-relay-syncs-collapse-short-intervals.md) | With short intervals, an outage collapsed a mesh of relays for good |
| [relays-repeat-requested-reports](bug-relays-repeat-requested-reports.md) | After an outage, relays sent each report twice, and the next totals were late |
| [relisted-key-outlasts-holder-rule](bug-relisted-key-outlasts-holder-rule.md) | An epoch after an expiry kept a committee's keys beyond the rule `holders` |
| [remaining-seeds](bug-remaining-seeds.md) | 40 of 100,000 random seeds still fail |
| [remedy-blames-congested-meters](bug-remedy-blames-congested-meters.md) | On a congested link, the remedy was to retire healthy meters |
| [renamed-holders-leave-early](bug-renamed-holders-leave-early.md) | A removal skipped the rules if its key was scheduled to join under another ID |
| [renewal-after-long-expiry](bug-renewal-after-long-expiry.md) | A renewal over 7 days after the expiry lost the newest totals, or all |
| [renewal-blocks-route-update](bug-renewal-blocks-route-update.md) | Meters fetched no route for a day after a renewal |
| [repaired-meter-requarantined](bug-repaired-meter-requarantined.md) | A wrong report in a provisional total kept a repaired meter out |
| [repeated-restore-keeps-cursors](bug-repeated-restore-keeps-cursors.md) | A repeated restore kept feed cursors valid |
| [repeated-return-dropped](bug-repeated-return-dropped.md) | A repeated return to the present feeder was dropped |
| [replaced-centers-strand-fog](bug-replaced-centers-strand-fog.md) | Replacing every center node cut the running fog nodes off |
| [replaced-leader-keeps-meters](bug-replaced-leader-keeps-meters.md) | Behind a NAT, a replaced leader resumed its collection |
| [replaced-node-blocks-signed-file](bug-replaced-node-blocks-signed-file.md) | Replacing a substation's fog node made a signed file unusable |
| [replacement-outlasts-holder-rule](bug-replacement-outlasts-holder-rule.md) | The replacement of an unapplied epoch kept its keys beyond the rule `holders` |
| [requests-starve-sync-replies](bug-requests-starve-sync-replies.md) | Requests to meters without a roster starved the replies that bring it |
| [resend-accepts-refused-registers](bug-resend-accepts-refused-registers.md) | A resend after a restart recorded the register readings that had been refused |
| [reset-across-closure](bug-reset-across-closure.md) | A reset carried a missed cancellation across the closure |
| [reset-cancels-applied-split](bug-reset-cancels-applied-split.md) | A reset that cancelled a scheduled split later stopped both neighborhoods |
| [reset-carries-one-side-of-a-move](bug-reset-carries-one-side-of-a-move.md) | A reset left a moved meter in two neighborhoods, or in none |
| [reset-changes-final-rollups](bug-reset-changes-final-rollups.md) | A reset after a forged closure changes final roll-ups |
| [reset-keeps-closure](bug-reset-keeps-closure.md) | A reset cancelled only the receiving side of a merge |
| [reset-lacks-backfill](bug-reset-lacks-backfill.md) | Three kinds of reset had no backfill |
| [reset-loses-its-interval](bug-reset-loses-its-interval.md) | A reset lost the total of the interval in which it was applied |
| [reset-postpones-applied-closure](bug-reset-postpones-applied-closure.md) | A reset enrolled the meters of a merge twice |
| [reset-postpones-applied-merge](bug-reset-postpones-applied-merge.md) | A reset postponed the closure of an applied merge |
| [restart-before-first-ack](bug-restart-before-first-ack.md) | A restart before the first final ack still revived a dropped epoch |
| [restart-erases-bundles](bug-restart-erases-bundles.md) | A restart of all relays after the burst erased the bundles |
| [restart-restores-mislabelled-reading](bug-restart-restores-mislabelled-reading.md) | A restart restored readings that were rightly dropped |
| [restart-revives-dropped-epoch](bug-restart-revives-dropped-epoch.md) | A restart after a round trip made a meter encrypt its backlog under a dropped epoch |
| [restarted-fog-skips-copies](bug-restarted-fog-skips-copies.md) | A restarted fog node never fetched the outcome copies that it had missed |
| [restore-after-two-replacements](bug-restore-after-two-replacements.md) | After a restore, `node replace` advised using `node replace` |
| [restore-applies-abandoned-roster](bug-restore-applies-abandoned-roster.md) | A restore put an abandoned roster in force |
| [restore-applies-superseded-merge](bug-restore-applies-superseded-merge.md) | A restore applied a merge that a reset had superseded |
| [restore-as-root](bug-restore-as-root.md) | A restore as root left a node that could not start |
| [restore-drops-revoked-roster](bug-restore-drops-revoked-roster.md) | A restore across a reset lost the totals of the revoked epoch |
| [restore-forgets-quarantine](bug-restore-forgets-quarantine.md) | A restore forgot a quarantine |
| [restore-keeps-generation](bug-restore-keeps-generation.md) | After 1 restore in 256, no meter synced |
| [restore-loses-late-key](bug-restore-loses-late-key.md) | A restore lost a late key |
| [restore-loses-unexported-totals](bug-restore-loses-unexported-totals.md) | A restore lost the totals that were published after the last export |
| [restore-needs-every-center](bug-restore-needs-every-center.md) | A restored center of six had no quorum with one machine gone |
| [restore-orders-reset-by-version](bug-restore-orders-reset-by-version.md) | A restore refused the files from before and after a reset |
| [restore-refuses-newer-replica](bug-restore-refuses-newer-replica.md) | A restore refused a newer fog node, and one row ended the import |
| [restore-refuses-superseded-roster](bug-restore-refuses-superseded-roster.md) | A restore refused a file with a superseded roster |
| [restore-revives-old-cluster](bug-restore-revives-old-cluster.md) | The empty nodes of a restore gave the old cluster a quorum |
| [restore-revives-split](bug-restore-revives-split.md) | A restore recreated a discarded split |
| [restore-seals-second-set](bug-restore-seals-second-set.md) | A total that was being recovered when the center was lost was never published |
| [restore-skips-copy-backfill](bug-restore-skips-copy-backfill.md) | A fog node that was cut off across a restore never fetched the copies that it had missed |
| [restore-stop-time](bug-restore-stop-time.md) | Too early a `--stopped-at` gave a total a second outcome |
| [restore-wrong-mesh-number](bug-restore-wrong-mesh-number.md) | A restore put a new neighborhood into another substation's mesh |
| [resumed-fog-host-confirms-old-roster](bug-resumed-fog-host-confirms-old-roster.md) | A resumed fog host confirmed an outdated roster |
| [retry-period-forgotten-at-close](bug-retry-period-forgotten-at-close.md) | Behind a NAT, a close ended a late total's wait for retries |
| [return-after-certificate-rotation](bug-return-after-certificate-rotation.md) | A meter that moved back after a new certificate never arrived |
| [returned-follower-delays-total](bug-returned-follower-delays-total.md) | Behind a NAT, a follower's own outage delayed a total by an interval |
| [revocation-after-interrupted-rotation](bug-revocation-after-interrupted-rotation.md) | After an interrupted `rotate-keys`, `revoke-keys` revoked the keys in use |
| [revoke-keys-blocked-by-closure](bug-revoke-keys-blocked-by-closure.md) | `center revoke-keys` demanded the rotation of a closed neighborhood |
| [rollup-final-before-import](bug-rollup-final-before-import.md) | A feeder's roll-up was final before the import had moved a neighborhood to it |
| [roster-change-collapses-mesh](bug-roster-change-collapses-mesh.md) | A roster change that meters had not fetched by the close collapsed a multi-hop mesh |
| [roster-stops-every-center-node](bug-roster-stops-every-center-node.md) | One `roster apply` stopped every center node for good |
| [rotation-after-expiry](bug-rotation-after-expiry.md) | A rotation long after the roster's expiry left a gap that nothing reported |
| [rotation-of-all-delays-silently](bug-rotation-of-all-delays-silently.md) | `roster rotate --all` delayed a neighborhood without saying so |
| [rotation-stalls-congested-link](bug-rotation-stalls-congested-link.md) | A rotation stalled a congested link |
| [round-trip-drops-late-readings](bug-round-trip-drops-late-readings.md) | After a round trip, a meter dropped a backlog that it got after its first sync |
| [round-trip-drops-readings](bug-round-trip-drops-readings.md) | A meter that was moved away and back while dark deleted the readings in between |
| [rows-above-wider-header-skipped](bug-rows-above-wider-header-skipped.md) | Valid rows above a wider header were skipped as a title |
| [scheduled-closure-blocks-revocation](bug-scheduled-closure-blocks-revocation.md) | A scheduled closure blocked `center revoke-keys` |
| [scheduled-move-stale-route](bug-scheduled-move-stale-route.md) | Meters with a scheduled move kept an outdated route of their destination |
| [scheduled-move-uses-wrong-link](bug-scheduled-move-uses-wrong-link.md) | A meter with a scheduled move used its destination's link settings |
| [seal-during-link-outage](bug-seal-during-link-outage.md) | A total was sealed during an outage of the meter link, without live meters |
| [seal-omits-unasked-meters](bug-seal-omits-unasked-meters.md) | A total was sealed without live meters that a full link had yet to ask |
| [seal-on-overloaded-link](bug-seal-on-overloaded-link.md) | A total was sealed while an overloaded link was still delivering its reports |
| [second-header-ignored](bug-second-header-ignored.md) | Rows below a second header were read by the first |
| [second-late-key-after-restore](bug-second-late-key-after-restore.md) | A restore could give a slot a second late key, which holders ignored |
| [second-restart-restores-reading](bug-second-restart-restores-reading.md) | A second restart restored readings that the first had forgotten |
| [second-restore-refuses-fog](bug-second-restore-refuses-fog.md) | After two restores, one under a wrong clock, the center refused its fog nodes |
| [secret-cache-stale-center-key](bug-secret-cache-stale-center-key.md) | The secret cache returned secrets of the previous center key |
| [selective-holders-cause-probation](bug-selective-holders-cause-probation.md) | Selectively wrong holders put healthy meters on probation |
| [setup-backoff-on-idle-link](bug-setup-backoff-on-idle-link.md) | A first key setup took 14 minutes on an idle link |
| [share-retries-delay-sync](bug-share-retries-delay-sync.md) | Repeated share requests delayed the holders that were fetching late keys |
| [shared-keys-outlast-holder-rule](bug-shared-keys-outlast-holder-rule.md) | The rule `holders` released a committee whose keys a later epoch kept |
| [short-interval-seals-early](bug-short-interval-seals-early.md) | With an interval below the deadline, a late total was sealed before its meters had retried |
| [simulated-confirmation-ends-early](bug-simulated-confirmation-ends-early.md) | Simulated meters had a confirmed roster for one interval too few |
| [simulated-meters-lose-confirmation](bug-simulated-meters-lose-confirmation.md) | Simulated meters had no confirmed roster at their first close |
| [simulator-stall-causes-collisions](bug-simulator-stall-causes-collisions.md) | A stall of the simulator made its meters send at once |
| [slow-backhaul-config-livelock](bug-slow-backhaul-config-livelock.md) | On a slow backhaul, one roster change stopped all totals of a mesh |
| [slow-clock-revives-dropped-epoch](bug-slow-clock-revives-dropped-epoch.md) | A sync under a slow clock revived a dropped epoch |
| [slow-clock-sample-blocks-announcements](bug-slow-clock-sample-blocks-announcements.md) | An outdated sample of the meters' time stopped a mesh for good |
| [slow-export-stale-feeder](bug-slow-export-stale-feeder.md) | A slow export wrote a final row with an old feeder |
| [slow-follower-blocks-totals](bug-slow-follower-blocks-totals.md) | A follower that caught up over a slow backhaul blocked every total after a change of the mesh |
| [slow-links-open](bug-slow-links-open.md) | Totals that still miss on slow links |
| [slow-merge-omits-reports](bug-slow-merge-omits-reports.md) | A new leader on a slow backhaul sealed without its follower's reports |
| [slow-meter-clocks](bug-slow-meter-clocks.md) | Sixteen meters with a slow clock stopped the totals of their mesh |
| [small-clock-steps](bug-small-clock-steps.md) | A clock that was corrected in small steps left its readings mislabelled |
| [spent-first-epoch-key](bug-spent-first-epoch-key.md) | The authority listed a meter's first epoch key after the meter had used it |
| [split-blocks-rotation](bug-split-blocks-rotation.md) | An outstanding split blocked every rotation of its source |
| [stale-count-above-floor](bug-stale-count-above-floor.md) | A total kept its old count after it had met its floor |
| [stale-freeze-omits-receipts](bug-stale-freeze-omits-receipts.md) | A report got a receipt after its total had been proposed without it |
| [stale-leader-drops-readings](bug-stale-leader-drops-readings.md) | A leader that had missed a reset made meters drop their readings |
| [stale-register-file](bug-stale-register-file.md) | A register file that ended in a repeated old sample gave readings of 0 Wh |
| [stale-replica-confirms-old-epoch](bug-stale-replica-confirms-old-epoch.md) | A fog node without the center confirmed a replaced epoch |
| [stall-inflates-nat-timeout](bug-stall-inflates-nat-timeout.md) | After a stall, a leader that was cut from its meters delayed a total by over 3 s |
| [stall-lowers-rate](bug-stall-lowers-rate.md) | One slow answer lowered a link's rate to its present demand |
| [stall-prolongs-wait-for-lost-replica](bug-stall-prolongs-wait-for-lost-replica.md) | A stall of the center made a leader wait 25 s for a lost replica |
| [stall-shortens-round-trip](bug-stall-shortens-round-trip.md) | A short stall of the leader made a whole mesh late |
| [stalled-client-blocks-all-queries](bug-stalled-client-blocks-all-queries.md) | Two stalled clients blocked every query of a node for 60 s |
| [stalled-download-never-restarts](bug-stalled-download-never-restarts.md) | A meter that went dark in a download never found its move |
| [stalled-neighbor-delays-totals](bug-stalled-neighbor-delays-totals.md) | Holders that report but never respond delay the other neighborhoods of their collector |
| [stalled-retries-fill-window](bug-stalled-retries-fill-window.md) | The retries of stalled totals kept older ones from their holders |
| [stopped-fog-misses-new-centers](bug-stopped-fog-misses-new-centers.md) | A fog node that missed the replacement of every center node stayed cut off |
| [stored-rows-clear-low-run](bug-stored-rows-clear-low-run.md) | A small low run soon after a large load gives a wrong reading |
| [stuck-register-gives-wrong-reading](bug-stuck-register-gives-wrong-reading.md) | A register that stayed at a bad value gave readings without its energy |
| [stuck-totals-block-older](bug-stuck-totals-block-older.md) | 32 frozen totals that lacked holders blocked every older one |
| [suspects-delay-second-total](bug-suspects-delay-second-total.md) | A total that waited for its suspects was pending at its deadline |
| [sync-livelock](bug-sync-livelock.md) | A new leader's sync never ended if a follower held over 2 MiB of settled reports |
| [tests-race-on-busy-cores](bug-tests-race-on-busy-cores.md) | Tests of the center and the operator's tools failed on busy cores |
| [thousands-point](bug-thousands-point.md) | `1.412` in a column of whole Wh was read as 1 Wh |
| [timing-edit-diverges-replicas](bug-timing-edit-diverges-replicas.md) | An edited `timing.cutoff` gave one total two final outcomes |
| [torn-line-ends-meter](bug-torn-line-ends-meter.md) | A source that restarted within a line ended the meter |
| [torn-meter-sector](bug-torn-meter-sector.md) | A torn sector cost a meter its identity (K16) |
| [total-outlasts-probation](bug-total-outlasts-probation.md) | A wrong report spoiled a total that outlasted its meter's probation |
| [trial-readings-end-early](bug-trial-readings-end-early.md) | A trial meter that started long after its `keygen` had no current readings |
| [true-report-called-premature](bug-true-report-called-premature.md) | Meters dropped true reports while most clocks were behind |
| [truncated-export-looks-complete](bug-truncated-export-looks-complete.md) | An HTTP/1.0 client took a cut-off export for a whole one |
| [truncated-last-row](bug-truncated-last-row.md) | A last row that was cut inside its number was recorded |
| [two-holders-pass-range-test](bug-two-holders-pass-range-test.md) | Two colluding holders passed a reading out of range |
| [two-learners-cannot-be-drained](bug-two-learners-cannot-be-drained.md) | Two added center nodes that never started blocked each other's `node drain` |
| [two-wrong-clocks-drop-reading](bug-two-wrong-clocks-drop-reading.md) | Two clocks that contradicted each other made a meter drop a true reading |
| [unchanged-register-confirms-jump](bug-unchanged-register-confirms-jump.md) | A bad register sample that occurred twice confirmed itself |
| [unchecked-middle-membership](bug-unchecked-middle-membership.md) | A change that preceded two others bypassed `size` and `peers` between them |
| [unfenced-leader-keeps-meters](bug-unfenced-leader-keeps-meters.md) | Behind a NAT, a replaced leader that regained one follower delayed a total by an interval |
| [unfetched-readings-after-faults](bug-unfetched-readings-after-faults.md) | Meters dropped true readings while their clocks and the center's were wrong |
| [unnoticed-address-change](bug-unnoticed-address-change.md) | A meter with an unnoticed new address was left out of a final total |
| [unpowered-meter-refuses-readings](bug-unpowered-meter-refuses-readings.md) | A meter that was off for a week refuses its readings long after an expiry (open) |
| [unregistered-replica-not-merged](bug-unregistered-replica-not-merged.md) | A replica that restarted without the center was not merged |
| [unseen-register-drops](bug-unseen-register-drops.md) | A large export register that fell to 0 was trusted if the meter had not seen it rise |
| [unsynchronized-node-expires-token](bug-unsynchronized-node-expires-token.md) | A cut-off node with a fast clock called a valid token expired |
| [untested-suspects-omitted](bug-untested-suspects-omitted.md) | Healthy suspects were left out when their tests outlasted the seal |
| [untested-suspects-spoil-second-total](bug-untested-suspects-spoil-second-total.md) | Ten faulty meters cost two totals on a slow link |
| [unused-late-key-never-erased](bug-unused-late-key-never-erased.md) | The late key of an epoch that was never installed was never erased |
| [upgrade-after-gap-refuses-forever](bug-upgrade-after-gap-refuses-forever.md) | A checkpoint of version 1 could end a healthy meter's readings |
| [upgrade-drops-doubts](bug-upgrade-drops-doubts.md) | The upgrade from format 1 could publish a total without an acked reading |
| [upgrade-v1-dead-primary](bug-upgrade-v1-dead-primary.md) | The upgrade from format 1 cut off a neighborhood whose primary was dead |
| [upgrade-v1-neighborhood-never-rotates](bug-upgrade-v1-neighborhood-never-rotates.md) | After the upgrade from format 1, a neighborhood with dark meters never got its new epoch |
| [upgraded-export-repeats-moved-days](bug-upgraded-export-repeats-moved-days.md) | After an upgrade, deleting the cursor exported moved days again |
| [verify-accepts-altered-fields](bug-verify-accepts-altered-fields.md) | `fogsum verify` accepted an altered `final`, `coverage_percent` or key |
| [verify-accepts-altered-parquet](bug-verify-accepts-altered-parquet.md) | `fogsum verify` accepted a Parquet file in which other readers saw altered totals |
| [verify-accepts-scaled-total](bug-verify-accepts-scaled-total.md) | `verify` accepted totals that other programs read 1,000 times too small |
| [verify-ignores-parquet-indexes](bug-verify-ignores-parquet-indexes.md) | `fogsum verify` accepted forged page indexes and Bloom filters |
| [verify-refuses-converted-exports](bug-verify-refuses-converted-exports.md) | `fogsum verify` refused true exports that DuckDB had rewritten |
| [verify-refuses-empty-parquet-pages](bug-verify-refuses-empty-parquet-pages.md) | `fogsum verify` refused true Parquet files with empty pages |
| [verify-repeat-across-files](bug-verify-repeat-across-files.md) | `verify` accepts two files with the same rows |
| [verify-row-inside-note](bug-verify-row-inside-note.md) | `fogsum verify` accepted a forged row inside a CSV note |
| [verify-skips-rows-above-header](bug-verify-skips-rows-above-header.md) | `fogsum verify` accepted a CSV file whose altered rows lay above the header |
| [verify-trusts-parquet-statistics](bug-verify-trusts-parquet-statistics.md) | `fogsum verify` accepted a Parquet file whose statistics were altered |
| [volatile-total-ignores-merge](bug-volatile-total-ignores-merge.md) | A total beyond the memory cap ignored the reports of other replicas |
| [whole-cost-refuses-file](bug-whole-cost-refuses-file.md) | Two true rows of `2,150` cost a whole file |
| [window-ignores-longer-round-trip](bug-window-ignores-longer-round-trip.md) | A backlog drained ten times slower after the backhaul's round trip had grown |
| [withdrawn-return-undoes-change](bug-withdrawn-return-undoes-change.md) | The withdrawn return of a temporary feeder undid a later change |
| [withdrawn-rewiring-returns](bug-withdrawn-rewiring-returns.md) | A withdrawn change of a feeder or name undid a later one |
| [wrong-responses-never-requested-again](bug-wrong-responses-never-requested-again.md) | A total stayed pending after its wrong holders were correct again |
