# Bugs: collection, sealing and the radio

| Entry | Bug |
| --- | --- |
| [backlog-behind-late-reports](backlog-behind-late-reports.md) | Withheld totals waited until a meter had sent every newer report |
| [backlog-cpu-collapse](backlog-cpu-collapse.md) | The drain of a backlog took quadratic time |
| [backlog-delays-current-totals-behind-a-nat](backlog-delays-current-totals-behind-a-nat.md) | A backlog behind a NAT delayed the current totals, and kept live meters out of them |
| [backlog-window-never-grows](backlog-window-never-grows.md) | A backlog drained at whatever window it began with |
| [burst-collapses-mesh](burst-collapses-mesh.md) | The unasked reports collapsed a multi-hop mesh in every interval |
| [capped-backlog-behind-nat](capped-backlog-behind-nat.md) | A backlog beyond the fog's memory was late behind a NAT, and lacked live meters |
| [dark-meters-block-small-window](dark-meters-block-small-window.md) | Requests to dark meters left a multi-hop mesh idle |
| [dark-meters-fill-window](dark-meters-fill-window.md) | Requests to dark meters delayed the seal after a failover |
| [dark-neighbor-delays-requests](dark-neighbor-delays-requests.md) | The requests to a dark neighborhood made a healthy total late |
| [dead-collector-keeps-acks](dead-collector-keeps-acks.md) | A collector that failed with queued acks blocked them, and the primary's return |
| [early-answer-counts-as-silence](early-answer-counts-as-silence.md) | An answer before the end of the burst made a live meter count as silent sooner |
| [echo-timeout-postpones-request](echo-timeout-postpones-request.md) | After a change of gateway, the meters that had missed an echo were asked last |
| [excluded-relay-report-unacked](excluded-relay-report-unacked.md) | A relay's reading that missed its seal had no final answer for minutes |
| [head-cursor-skips-reports](head-cursor-skips-reports.md) | A late answer made the fog skip a head's reports |
| [idle-time-counts-as-queue](idle-time-counts-as-queue.md) | The idle time between two intervals counted as a standing queue |
| [jitter-collapses-window](jitter-collapses-window.md) | Wide jitter with loss kept the window at one request |
| [last-holder-misses-deadline](last-holder-misses-deadline.md) | Four losses of the last needed holder made a total miss its deadline |
| [late-total-omits-returning-meters](late-total-omits-returning-meters.md) | A late total was sealed while its meters were still returning |
| [late-total-omits-syncing-meters](late-total-omits-syncing-meters.md) | A late total was sealed without live meters that were fetching a roster |
| [late-total-omits-unasked-meters](late-total-omits-unasked-meters.md) | A late total was sealed without live meters that an overloaded link had no room to ask |
| [loaded-reports-delay-seal](loaded-reports-delay-seal.md) | A new leader took its stored reports for returning meters |
| [lost-bindings-silence-link](lost-bindings-silence-link.md) | After a NAT had lost its bindings, the link counted as down while reports arrived |
| [nat-intermittent-meter](nat-intermittent-meter.md) | Behind a NAT, a meter with an intermittent fault was never found |
| [nat-mesh-collapses](nat-mesh-collapses.md) | A multi-hop mesh behind a NAT never recovered |
| [nat-polls-after-outage](nat-polls-after-outage.md) | Holders' polls kept a slow mesh behind a NAT collapsed |
| [nat-replay-redirect](nat-replay-redirect.md) | Behind a NAT, a replay redirected a meter's requests |
| [nat-retry-after-failover](nat-retry-after-failover.md) | Behind a NAT, a failover added over 3 s |
| [nat-retry-delay](nat-retry-delay.md) | One meter's `retry_delay` delayed a mesh's late totals |
| [key-uploads-collapse-nat-mesh](key-uploads-collapse-nat-mesh.md) | Retries of key uploads collapsed a mesh behind a NAT |
| [nat-setting-omits-meter](nat-setting-omits-meter.md) | Setting `--nat` on a running mesh left a meter out |
| [outage-end-noticed-late](outage-end-noticed-late.md) | The drain of a backlog began up to 7.5 s after the link's return |
| [outage-end-omits-paused-meters](outage-end-omits-paused-meters.md) | Behind a NAT, the totals of a center outage lacked live meters |
| [relay-address-lost-with-disks](relay-address-lost-with-disks.md) | A relay was left out if every replica lost its new address |
| [relay-address-stays-lost](relay-address-stays-lost.md) | Totals lacked relays whose address the fog had lost |
| [relay-announcements-collapse-collection](relay-announcements-collapse-collection.md) | The announcements of restarted relays collapsed a collection |
| [relay-lacks-final-ack](relay-lacks-final-ack.md) | A relay kept a published report for minutes without its final ack |
| [relay-late-ack](relay-late-ack.md) | A relay that missed a total got its `too_late` over 15 minutes later |
| [relay-restart](relay-restart.md) | A restarted relay did not hand over its report |
| [relay-syncs-collapse-short-intervals](relay-syncs-collapse-short-intervals.md) | With short intervals, an outage collapsed a mesh of relays for good |
| [relays-repeat-requested-reports](relays-repeat-requested-reports.md) | After an outage, relays sent each report twice, and the next totals were late |
| [requests-starve-sync-replies](requests-starve-sync-replies.md) | Requests to meters without a roster starved the replies that bring it |
| [restart-collapses-mesh](restart-collapses-mesh.md) | A mesh that restarted during a collection never recovered |
| [retries-hide-failed-gateway](retries-hide-failed-gateway.md) | A leader that was cut off from its meters stayed their first gateway |
| [retry-period-forgotten-at-close](retry-period-forgotten-at-close.md) | Behind a NAT, a close ended a late total's wait for retries |
| [roster-change-collapses-mesh](roster-change-collapses-mesh.md) | A roster change that meters had not fetched by the close collapsed a multi-hop mesh |
| [rotation-stalls-congested-link](rotation-stalls-congested-link.md) | A rotation stalled a congested link |
| [seal-at-the-end-of-an-outage](seal-at-the-end-of-an-outage.md) | A total was sealed just after an outage, before its meters could answer |
| [seal-during-link-outage](seal-during-link-outage.md) | A total was sealed during an outage of the meter link, without live meters |
| [seal-omits-meter-in-key-setup](seal-omits-meter-in-key-setup.md) | A total was sealed without a meter that was seconds from finishing its key setup |
| [seal-omits-unasked-meters](seal-omits-unasked-meters.md) | A total was sealed without live meters that a full link had yet to ask |
| [seal-on-overloaded-link](seal-on-overloaded-link.md) | A total was sealed while an overloaded link was still delivering its reports |
| [slow-fog-omits-live-meters](slow-fog-omits-live-meters.md) | A fog node that was short of CPU time sealed totals without live meters |
| [setup-backoff-on-idle-link](setup-backoff-on-idle-link.md) | A first key setup took 14 minutes on an idle link |
| [share-retries-delay-sync](share-retries-delay-sync.md) | Repeated share requests delayed the holders that were fetching late keys |
| [short-interval-seals-early](short-interval-seals-early.md) | With an interval below the deadline, a late total was sealed before its meters had retried |
| [short-queue-hides-congestion](short-queue-hides-congestion.md) | A queue shorter than the round trip hid a full link from the window |
| [slow-links-open](slow-links-open.md) | Totals that still miss on slow links |
| [stall-inflates-nat-timeout](stall-inflates-nat-timeout.md) | After a stall, a leader that was cut from its meters delayed a total by over 3 s |
| [stall-inflates-next-timeout](stall-inflates-next-timeout.md) | A stall during the shares slowed the search for a gateway one interval later |
| [fast-nat-link-counts-as-full](fast-nat-link-counts-as-full.md) | A fast link behind a NAT counted as full, and a total waited for retries |
| [stall-lowers-rate](stall-lowers-rate.md) | One slow answer lowered a link's rate to its present demand |
| [stalled-neighbor-delays-totals](stalled-neighbor-delays-totals.md) | Holders that report but never respond delay the other neighborhoods of their collector |
| [stalled-retries-fill-window](stalled-retries-fill-window.md) | The retries of stalled totals kept older ones from their holders |
| [stuck-totals-block-older](stuck-totals-block-older.md) | 32 frozen totals that lacked holders blocked every older one |
| [unfetched-readings-after-faults](unfetched-readings-after-faults.md) | Meters dropped true readings while their clocks and the center's were wrong |
| [unnoticed-address-change](unnoticed-address-change.md) | A meter with an unnoticed new address was left out of a final total |
| [window-ignores-longer-round-trip](window-ignores-longer-round-trip.md) | A backlog drained ten times slower after the backhaul's round trip had grown |
| [new-term-restarts-route-wait](new-term-restarts-route-wait.md) | After a repair, a new leader delayed a total by half an interval |
