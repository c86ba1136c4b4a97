# Bugs: the API and its clients

| Entry | Bug |
| --- | --- |
| [answers-rating-rewrite-asks-nothing](answers-rating-rewrite-asks-nothing.md) | `feeder rate` rewrote the past of a stored rating without asking |
| [answers-rename-revives-withdrawn-move](answers-rename-revives-withdrawn-move.md) | A feeder's rename kept a withdrawn move in force |
| [client-keeps-replaced-ca](client-keeps-replaced-ca.md) | A running API client kept the CA that it had started with |
| [client-no-failover-mid-page](client-no-failover-mid-page.md) | A client did not fail over in the middle of a page |
| [client-waits-for-unreachable-node](client-waits-for-unreachable-node.md) | One unreachable node hung clients for 135 s |
| [collector-hides-withheld-total](collector-hides-withheld-total.md) | A collector read `on_time` while its totals were withheld or late |
| [collector-on-time-in-outage](collector-on-time-in-outage.md) | A mesh whose fog nodes were down read "on time" |
| [collector-rate-exceeds-link](collector-rate-exceeds-link.md) | A collector's rate exceeded the capacity of its link |
| [collectors-show-dark-homes](collectors-show-dark-homes.md) | Collectors showed which home was dark, also on the open metrics ports |
| [concurrent-token-creation](concurrent-token-creation.md) | Concurrent `token create` commands replaced each other's token |
| [cut-off-node-serves-revoked-token](cut-off-node-serves-revoked-token.md) | A cut-off node served its feed to a revoked token (K20) |
| [dashboard-looks-current-in-hang](dashboard-looks-current-in-hang.md) | The dashboard looked current while the center hung |
| [dashboard-loses-focus](dashboard-loses-focus.md) | A refresh of the dashboard took the keyboard's focus and moved its cursor |
| [dashboard-phone-layout](dashboard-phone-layout.md) | On a phone, a tapped value was cut off and the arrows were in two rows |
| [dashboard-proxy-drops-filter](dashboard-proxy-drops-filter.md) | The dashboard's proxy dropped a malformed filter |
| [explain-after-closure](explain-after-closure.md) | `explain` called an interval after a closure pending |
| [feed-stale-feeder-after-snapshot](feed-stale-feeder-after-snapshot.md) | The feed served final rows with an old feeder while a snapshot was loaded |
| [feed-stays-on-aborting-node](feed-stays-on-aborting-node.md) | The feed never left a node whose response bodies failed |
| [feeder-load-ignores-mesh-deadline](feeder-load-ignores-mesh-deadline.md) | `feeder load` ignored a mesh's own deadline |
| [feeder-rename-refused-after-restore](feeder-rename-refused-after-restore.md) | A feeder's rename could not be repeated after a restore |
| [filtered-rollup-final-changes](filtered-rollup-final-changes.md) | A neighborhood's roll-up that was selected by feeder was final in mid-day |
| [final-rollup-changes](final-rollup-changes.md) | A feeder's roll-up was final and complete in mid-period, and then changed |
| [findings-stall-other-queries](findings-stall-other-queries.md) | A few requests for `/v1/findings` stalled every other query |
| [first-day-rollup-absent](first-day-rollup-absent.md) | A neighborhood's first day had no roll-up if the range ended before its first interval |
| [long-query-aborted](long-query-aborted.md) | A query that computed for 90 s was aborted over HTTP/2 |
| [metrics-meter-ids](metrics-meter-ids.md) | The metrics port named quarantined meters |
| [move-after-feeder-rename-is-undone](move-after-feeder-rename-is-undone.md) | A feeder's rename undid a move in the same interval |
| [overload-finding-shows-total](overload-finding-shows-total.md) | The finding `feeder_overload` showed a total to a token without the scope `totals` |
| [rating-century-is-ambiguous](rating-century-is-ambiguous.md) | A rating's year of two digits was silently taken as future |
| [rating-in-other-case-never-applies](rating-in-other-case-never-applies.md) | A rating in another letter case never applied if it preceded its feeder |
| [remedy-blames-congested-meters](remedy-blames-congested-meters.md) | On a congested link, the remedy was to retire healthy meters |
| [rename-splits-rollup](rename-splits-rollup.md) | A feeder's rename split the roll-up of its day in two complete ones |
| [renamed-feeder-splits-curve](renamed-feeder-splits-curve.md) | The curve of a renamed feeder lacked the peak that its tile named |
| [restore-repeated-rename-alters-rows](restore-repeated-rename-alters-rows.md) | A restore gave final rows another name of their feeder |
| [restore-until-predates-rename](restore-until-predates-rename.md) | `--until` just after a rename of version 5 gave earlier final rows the new name |
| [stalled-client-blocks-all-queries](stalled-client-blocks-all-queries.md) | Two stalled clients blocked every query of a node for 60 s |
| [explain-understates-holders](explain-understates-holders.md) | `explain` named one holder too few |
| [slow-link-aborts-large-row](slow-link-aborts-large-row.md) | A slow client was cut off in one large row |
