# Bugs: fog leadership, replication and storage

| Entry | Bug |
| --- | --- |
| [collector-cut-from-leader](collector-cut-from-leader.md) | A collector that lost its route to the leader was never served through another replica |
| [collector-cut-from-two-of-five](collector-cut-from-two-of-five.md) | With five replicas, a collector that reached three was left out |
| [cut-leader-delays-total](cut-leader-delays-total.md) | A leader that lost its meter link added over 3 s |
| [first-address-lost](first-address-lost.md) | A meter missed its first total if its fog node failed just after key setup |
| [follower-fence-stall](follower-fence-stall.md) | One heartbeat with an invented fence stopped the leader for good |
| [follower-memory](follower-memory.md) | The reports of one mesh stopped the late totals of another |
| [follower-trusts-leader-without-center](follower-trusts-leader-without-center.md) | The only replica with the center never took over while a peer reached the leader |
| [followers-ignore-moved-meter](followers-ignore-moved-meter.md) | Followers ignored a meter that was dark during its move |
| [followers-ignore-new-neighborhood](followers-ignore-new-neighborhood.md) | Followers without the center relayed nothing for a new neighborhood |
| [forwarder-drops-new-neighborhood](forwarder-drops-new-neighborhood.md) | A forwarding replica without the center dropped a new neighborhood's datagrams |
| [freezes-fill-slow-backhaul](freezes-fill-slow-backhaul.md) | On a slow backhaul, a backlog stopped all totals of a mesh |
| [frozen-set-breaks-old-followers](frozen-set-breaks-old-followers.md) | During the fog's upgrade, one frozen total stopped a mesh's receipts |
| [gateway-without-leader-serves-nobody](gateway-without-leader-serves-nobody.md) | Meters that reached only a follower without the leader were not served |
| [idle-leader-delays-receipt](idle-leader-delays-receipt.md) | An idle leader gave the receipt for a repeated report up to 30 s late |
| [kept-replica-relays-to-old-leader](kept-replica-relays-to-old-leader.md) | After a move, a replica without the center relayed reports to the old leader |
| [log-forged-frame](log-forged-frame.md) | One flipped bit in a frame header made the log replay a meter's bytes as a frame |
| [log-zeroed-tail](log-zeroed-tail.md) | A fog log whose end was zeroed reported no damage |
| [lost-disks-recover-late](lost-disks-recover-late.md) | Totals recovered too late after the loss of every fog disk |
| [majority-waits-for-overdue-total](majority-waits-for-overdue-total.md) | Three healthy replicas of five replaced a leader without the center only after the deadline |
| [majority-without-meters-keeps-mesh](majority-without-meters-keeps-mesh.md) | A majority that heard no meter kept the mesh from the replica that heard them all |
| [meter-cut-from-leader](meter-cut-from-leader.md) | A meter that reached both followers but not the leader was left out of nearly every total |
| [minority-leaders-alternate](minority-leaders-alternate.md) | Behind a NAT, leaders without a majority replaced each other |
| [nat-follower-failure-after-failback](nat-follower-failure-after-failback.md) | Behind a NAT, a follower's failure after a failback delayed a total by 12 s |
| [nat-informed-leader-omits-meters](nat-informed-leader-omits-meters.md) | Behind a NAT, a lone leader that no longer waited for receipts left out live meters |
| [nat-lone-leader-omits-receipted](nat-lone-leader-omits-receipted.md) | Behind a NAT, a lone leader left out live meters that had receipts |
| [nat-retries-avoid-leader](nat-retries-avoid-leader.md) | Behind a NAT, retries never returned to a live leader |
| [nat-lone-leader-omits-syncing-meter](nat-lone-leader-omits-syncing-meter.md) | Behind a NAT, a new lone leader left out a meter after one lost sync request |
| [stale-meter-time-hides-shortfall](stale-meter-time-hides-shortfall.md) | A leader with old samples of the meters' clocks kept a mesh that it could not hear |
| [offsets-table-size](offsets-table-size.md) | One record of the wrong size blocked all share offsets of an epoch |
| [partial-partition-adds-timeouts](partial-partition-adds-timeouts.md) | A partial partition of the leader delayed a total by over 3 s |
| [pause-lost-at-new-epoch](pause-lost-at-new-epoch.md) | The totals of an epoch that began during a center outage omitted paused meters |
| [provisional-incarnation-takeover](provisional-incarnation-takeover.md) | A follower replaced a working leader because of an old provisional incarnation |
| [receipt-under-stale-state](receipt-under-stale-state.md) | A new leader could give a receipt for a total that was already frozen |
| [receipts-lost-in-substation-move](receipts-lost-in-substation-move.md) | A change of a neighborhood's replicas deleted receipted reports |
| [removed-old-replica-stalls-mesh](removed-old-replica-stalls-mesh.md) | A removed replica that ignored a Sync stalled its mesh for 15 minutes |
| [replaced-leader-keeps-meters](replaced-leader-keeps-meters.md) | Behind a NAT, a replaced leader resumed its collection |
| [restarted-leader-loses-handover](restarted-leader-loses-handover.md) | A leader that restarted quickly won its mesh back without its last status |
| [returned-follower-delays-total](returned-follower-delays-total.md) | Behind a NAT, a follower's own outage delayed a total by an interval |
| [slow-backhaul-config-livelock](slow-backhaul-config-livelock.md) | On a slow backhaul, one roster change stopped all totals of a mesh |
| [slow-follower-blocks-totals](slow-follower-blocks-totals.md) | A follower that caught up over a slow backhaul blocked every total after a change of the mesh |
| [slow-merge-omits-reports](slow-merge-omits-reports.md) | A new leader on a slow backhaul sealed without its follower's reports |
| [stale-count-above-floor](stale-count-above-floor.md) | A total kept its old count after it had met its floor |
| [stale-freeze-omits-receipts](stale-freeze-omits-receipts.md) | A report got a receipt after its total had been proposed without it |
| [stall-prolongs-wait-for-lost-replica](stall-prolongs-wait-for-lost-replica.md) | A stall of the center made a leader wait 25 s for a lost replica |
| [stall-shortens-round-trip](stall-shortens-round-trip.md) | A short stall of the leader made a whole mesh late |
| [unfenced-leader-keeps-meters](unfenced-leader-keeps-meters.md) | Behind a NAT, a replaced leader that regained one follower delayed a total by an interval |
| [unmeasured-link-copies-no-retry](unmeasured-link-copies-no-retry.md) | Behind a NAT, a lone leader left out a meter that had never had an ack |
| [unregistered-replica-not-merged](unregistered-replica-not-merged.md) | A replica that restarted without the center was not merged |
| [volatile-total-ignores-merge](volatile-total-ignores-merge.md) | A total beyond the memory cap ignored the reports of other replicas |
