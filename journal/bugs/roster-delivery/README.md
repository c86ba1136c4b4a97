# Bugs: rosters, routes and keys on their way to the meters

| Entry | Bug |
| --- | --- |
| [cached-missing-forward-route](cached-missing-forward-route.md) | A fog node cached that a leaving meter had no destination |
| [dark-meter-refuses-backfill](dark-meter-refuses-backfill.md) | A meter that first saw a backfill epoch after its end refused it |
| [dark-through-two-epochs](dark-through-two-epochs.md) | A meter that was dark through two epochs or a reset never synced |
| [dropped-epoch-crashes-leader](dropped-epoch-crashes-leader.md) | An epoch that was dropped at a close could crash the leader |
| [dropped-epoch-report-retried](dropped-epoch-report-retried.md) | A meter retried a report of a dropped epoch until the next roster change |
| [epoch-key-used-by-two-neighborhoods](epoch-key-used-by-two-neighborhoods.md) | Two neighborhoods held a meter's one unused epoch key |
| [false-not-enrolled](false-not-enrolled.md) | A meter called itself not enrolled after a round trip |
| [forged-epoch-after-short-absence](forged-epoch-after-short-absence.md) | A meter that returned soon after a reset reported under the forged epoch |
| [forged-epoch-report-undecodable](forged-epoch-report-undecodable.md) | A meter that missed a reset made totals of the genuine epoch undecodable |
| [forged-manifest-silences-meter](forged-manifest-silences-meter.md) | One forged manifest silenced a meter for several intervals |
| [forward-route-delays-revocation](forward-route-delays-revocation.md) | A forward route delayed a meter's revocation of a certificate |
| [k3-dark-meter-stays-missing](k3-dark-meter-stays-missing.md) | A meter that was dark during a move or a change of replicas stayed missing |
| [late-key-for-dropped-epoch](late-key-for-dropped-epoch.md) | A returning meter retried the late key of a dropped epoch |
| [late-key-notices-dropped](late-key-notices-dropped.md) | The link's queue dropped most notices of late keys |
| [late-key-waits-for-manifest](late-key-waits-for-manifest.md) | A total waited for a manifest to every holder that lacked a late key |
| [lost-replicas-strand-mesh](lost-replicas-strand-mesh.md) | A mesh that lost all of its replicas never returned |
| [move-across-certificate-rotation](move-across-certificate-rotation.md) | Moved meters refused their destination's roster after a new certificate |
| [move-after-center-key-rotation](move-after-center-key-rotation.md) | A moved meter refused its forward route after `center rotate-keys` |
| [move-before-scheduled-removal](move-before-scheduled-removal.md) | A meter got no forward route to an enrollment with a scheduled end |
| [move-while-cut-from-center](move-while-cut-from-center.md) | Removed replicas that were cut off from the center were not merged |
| [moved-meter-drops-readings](moved-meter-drops-readings.md) | A moved meter deleted its readings as not enrolled |
| [new-certificate-erases-scheduled-key](new-certificate-erases-scheduled-key.md) | Joining meters erased their scheduled epoch's key under a new certificate |
| [outage-unanswered-manifests](outage-unanswered-manifests.md) | In an outage of the center, no manifest request got a reply |
| [paused-meter-stale-manifest](paused-meter-stale-manifest.md) | A paused meter took a stale manifest as current, and lost its readings since a rotation |
| [relay-misses-new-epoch](relay-misses-new-epoch.md) | At a new epoch, the fog could not ask a relay that had not synced |
| [renewal-blocks-route-update](renewal-blocks-route-update.md) | Meters fetched no route for a day after a renewal |
| [restart-revives-dropped-epoch](restart-revives-dropped-epoch.md) | A restart after a round trip made a meter encrypt its backlog under a dropped epoch |
| [resumed-fog-host-confirms-old-roster](resumed-fog-host-confirms-old-roster.md) | A resumed fog host confirmed an outdated roster |
| [return-after-certificate-rotation](return-after-certificate-rotation.md) | A meter that moved back after a new certificate never arrived |
| [round-trip-drops-late-readings](round-trip-drops-late-readings.md) | After a round trip, a meter dropped a backlog that it got after its first sync |
| [round-trip-drops-readings](round-trip-drops-readings.md) | A meter that was moved away and back while dark deleted the readings in between |
| [scheduled-move-stale-route](scheduled-move-stale-route.md) | Meters with a scheduled move kept an outdated route of their destination |
| [scheduled-move-uses-wrong-link](scheduled-move-uses-wrong-link.md) | A meter with a scheduled move used its destination's link settings |
| [spent-first-epoch-key](spent-first-epoch-key.md) | The authority listed a meter's first epoch key after the meter had used it |
| [stale-change-loses-total](stale-change-loses-total.md) | A roster change with an outdated time costs totals |
| [stale-leader-drops-readings](stale-leader-drops-readings.md) | A leader that had missed a reset made meters drop their readings |
| [stale-replica-confirms-old-epoch](stale-replica-confirms-old-epoch.md) | A fog node without the center confirmed a replaced epoch |
| [stalled-download-never-restarts](stalled-download-never-restarts.md) | A meter that went dark in a download never found its move |
| [sync-livelock](sync-livelock.md) | A new leader's sync never ended if a follower held over 2 MiB of settled reports |
| [unused-late-key-never-erased](unused-late-key-never-erased.md) | The late key of an epoch that was never installed was never erased |
| [fog-first-upgrade-omits-rendezvous](fog-first-upgrade-omits-rendezvous.md) | After an upgrade that began with the fog nodes, no meter got rendezvous nodes |
| [key-rotation-strands-repaired-mesh](key-rotation-strands-repaired-mesh.md) | A rotation of the center's keys stranded a mesh that had lost its replicas |
| [rendezvous-nodes-never-started](rendezvous-nodes-never-started.md) | Fog nodes that had never started were preferred as rendezvous nodes |
| [rendezvous-list-names-failed-nodes](rendezvous-list-names-failed-nodes.md) | Meters got their own failed replicas as rendezvous nodes |
| [scheduled-epoch-delays-rendezvous-list](scheduled-epoch-delays-rendezvous-list.md) | A scheduled epoch, or a full link, kept a meter from its first rendezvous list for a day |
| [restart-after-drain-forgets-mesh-key](restart-after-drain-forgets-mesh-key.md) | A replica that restarted after a drain forgot the former mesh key |
| [replicas-without-center-keep-meters](replicas-without-center-keep-meters.md) | Replicas that lack the center keep their meters (open) |
