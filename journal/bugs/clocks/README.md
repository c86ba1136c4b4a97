# Bugs: clocks

| Entry | Bug |
| --- | --- |
| [clock-step-evicts-newest-page](clock-step-evicts-newest-page.md) | A short clock error made a meter refuse up to 32 intervals |
| [downtime-hides-correction](downtime-hides-correction.md) | A downtime cancelled the correction of a fast clock |
| [fast-boot-drops-backlog](fast-boot-drops-backlog.md) | A boot with a fast clock drops a true backlog |
| [fast-clock-extends-roster-confirmation](fast-clock-extends-roster-confirmation.md) | Fog nodes that last heard a fast center confirmed their roster for as long as its error |
| [fast-clock-hides-later-outage](fast-clock-hides-later-outage.md) | Counts that a fast center had stored turned a later outage into `withheld` |
| [fast-clock-postpones-rewiring](fast-clock-postpones-rewiring.md) | An undated feeder change under a fast center clock applied only at that wrong time |
| [fast-clock-reading-published](fast-clock-reading-published.md) | A reading from a fast clock was published later, in place of the right one |
| [fast-system-clock-confirms-roster](fast-system-clock-confirms-roster.md) | A meter with a fast system clock encrypted true readings under a replaced epoch |
| [fog-clocks-expire-tokens](fog-clocks-expire-tokens.md) | Wrong fog clocks made a cut-off center node refuse a valid token |
| [future-counts-read-withheld](future-counts-read-withheld.md) | After center clocks were ahead, healthy totals read `withheld` from their close on |
| [learner-gives-time-to-fog](learner-gives-time-to-fog.md) | Fog clocks set the center's time while a dead center node's successor was not started |
| [minority-clock-expires-totals](minority-clock-expires-totals.md) | Wrong center clocks and one meter that shared them expired future totals |
| [mislabelled-reading](mislabelled-reading.md) | A meter reported the readings of a wrong clock after that clock was corrected |
| [queue-delay-disputes-clocks](queue-delay-disputes-clocks.md) | A queue made the meters' clocks look wrong, and their samples slowed a backlog |
| [restart-before-first-ack](restart-before-first-ack.md) | A restart before the first final ack still revived a dropped epoch |
| [restart-restores-mislabelled-reading](restart-restores-mislabelled-reading.md) | A restart restored readings that were rightly dropped |
| [second-restart-restores-reading](second-restart-restores-reading.md) | A second restart restored readings that the first had forgotten |
| [shared-error-outlives-correction](shared-error-outlives-correction.md) | Open: two clock errors whose input equals that of right clocks |
| [slow-clock-accepts-past-roster](slow-clock-accepts-past-roster.md) | A center whose clocks were behind accepted a roster for past intervals |
| [slow-clock-revives-dropped-epoch](slow-clock-revives-dropped-epoch.md) | A sync under a slow clock revived a dropped epoch |
| [slow-clock-sample-blocks-announcements](slow-clock-sample-blocks-announcements.md) | An outdated sample of the meters' time stopped a mesh for good |
| [slow-holders-block-totals](slow-holders-block-totals.md) | Share holders with slow system clocks blocked every total |
| [slow-meter-clocks](slow-meter-clocks.md) | Sixteen meters with a slow clock stopped the totals of their mesh |
| [slow-source-misses-every-total](slow-source-misses-every-total.md) | A source clock that was a minute slow kept its meter out of every total, and no finding named it |
| [small-clock-steps](small-clock-steps.md) | A clock that was corrected in small steps left its readings mislabelled |
| [true-report-called-premature](true-report-called-premature.md) | Meters dropped true reports while most clocks were behind |
| [two-wrong-clocks-drop-reading](two-wrong-clocks-drop-reading.md) | Two clocks that contradicted each other made a meter drop a true reading |
| [unpowered-meter-refuses-readings](unpowered-meter-refuses-readings.md) | A meter that was off for a week refuses its readings long after an expiry (open) |
| [unsynchronized-node-expires-token](unsynchronized-node-expires-token.md) | A cut-off node with a fast clock called a valid token expired |
| [upgrade-drops-doubts](upgrade-drops-doubts.md) | The upgrade from format 1 could publish a total without an acked reading |
| [slow-minority-refuses-changes](slow-minority-refuses-changes.md) | Six slow meters of 26 blocked every undated change |
