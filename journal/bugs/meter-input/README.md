# Bugs: meter input

| Entry | Bug |
| --- | --- |
| [ambiguous-rows-spare-file](ambiguous-rows-spare-file.md) | A file with many unquoted commas was no longer refused |
| [bad-line-ends-meter](bad-line-ends-meter.md) | A line such as `null,null,null,null` ended the meter |
| [bad-run-at-file-boundary](bad-run-at-file-boundary.md) | A bad run at the boundary of two register files gave wrong readings |
| [bad-run-at-file-start](bad-run-at-file-start.md) | A bad run in the first rows of a register file gave wrong readings |
| [blank-lines-accept-wrong-label](blank-lines-accept-wrong-label.md) | Frequent blank lines made the meter take its whole run for a pause |
| [clock-step-in-pause-gives-wrong-total](clock-step-in-pause-gives-wrong-total.md) | A wrong label passed the gate after a pause of the meter process |
| [dst-week-refused](dst-week-refused.md) | A file in local time was refused in the week in which summer time ends |
| [duplicate-row-in-repeated-hour](duplicate-row-in-repeated-hour.md) | A duplicated last row of the repeated hour counted in both passes |
| [early-register-line](early-register-line.md) | A register line with the time of the next close shifted every reading |
| [end-of-input-is-silent](end-of-input-is-silent.md) | After the end of its input, a meter ran on without readings or an event |
| [fault-within-late-gap](fault-within-late-gap.md) | Late lines that began within a run of bad samples gave wrong readings |
| [finer-rows-recorded](finer-rows-recorded.md) | A row for part of an interval was recorded as its whole reading |
| [gap-confirms-offset](gap-confirms-offset.md) | The energy of a whole gap confirmed a register's jump |
| [gap-outlasts-spike](gap-outlasts-spike.md) | After a gap of over a day, a register that fell was accepted at once |
| [gmt-suffix-in-london](gmt-suffix-in-london.md) | Times that end in `GMT` were refused on a device in London |
| [header-without-wh](header-without-wh.md) | Lines under a header in W, kW or `[kWh]` were read as Wh |
| [hidden-rows-spare-low-sample](hidden-rows-spare-low-sample.md) | A stale last row became the baseline of the next file |
| [hourly-rows-recorded](hourly-rows-recorded.md) | Hourly rows were recorded as single intervals |
| [idle-register-refuses-forever](idle-register-refuses-forever.md) | One or two bad samples of an idle register still ended a meter's readings |
| [idle-register-suspicion](idle-register-suspicion.md) | An idle export register stopped all readings, or let wrong ones pass |
| [idle-spike-refuses-forever](idle-spike-refuses-forever.md) | After a rising spike in an idle export, no reading was accepted again |
| [irregular-row-defeats-file-checks](irregular-row-defeats-file-checks.md) | One irregular row defeated each of three checks of a readings file |
| [jump-before-low-run](jump-before-low-run.md) | A true jump hid a later bad run |
| [large-rising-spike-refuses-forever](large-rising-spike-refuses-forever.md) | Two wrong lines in an idle register ended a meter's readings |
| [large-row-disables-comma-check](large-row-disables-comma-check.md) | One row of `10,412` made every `1,412` count as 1 Wh |
| [later-fault-lifts-gap-bounds](later-fault-lifts-gap-bounds.md) | A fault after a gap removed the lower bound of its late samples |
| [line-without-outage](line-without-outage.md) | A line without `outage_s` passed from a mean of 40 W (K22) |
| [localtime-zone-differs](localtime-zone-differs.md) | `time_zone=localtime` gave each node's own zone |
| [log-line-ends-meter](log-line-ends-meter.md) | A log message of the source ended the meter, and leaked its reading |
| [long-row-accepted](long-row-accepted.md) | A number with an unquoted comma was cut at the comma |
| [low-sample-refuses-true-rows](low-sample-refuses-true-rows.md) | A low sample near the end of a file cost the true rows before it |
| [new-register-drop-hidden](new-register-drop-hidden.md) | A file's new export that failed to 0 gave wrong readings |
| [old-rows-evict-current-readings](old-rows-evict-current-readings.md) | Old rows evicted the newest readings |
| [one-bad-line-ends-meter](one-bad-line-ends-meter.md) | One bad line or stray quote ended the meter |
| [open-interval-line](open-interval-line.md) | A line for the interval that had just opened was accepted |
| [outage-line-is-not-stated](outage-line-is-not-stated.md) | The line for a supply outage stated nothing if it was late |
| [p1-billing-block-refused](p1-billing-block-refused.md) | A billing block of several lines made every telegram invalid |
| [p1-hourly-registers-wrong-totals](p1-hourly-registers-wrong-totals.md) | A P1 meter with hourly registers gave totals of 0, 0, 0 and a whole hour |
| [p1-pipe-never-reopened](p1-pipe-never-reopened.md) | A `--p1` meter kept reading a deleted pipe |
| [p1-reactive-single-tariff-wrong-total](p1-reactive-single-tariff-wrong-total.md) | One tariff register was taken for all reactive export |
| [p1-replacement](p1-replacement.md) | A new meter with an idle tariff gave no readings |
| [p1-starting-interval-reported](p1-starting-interval-reported.md) | A `--p1` meter reported the interval in which it started |
| [paused-p1-reader-loses-readings](paused-p1-reader-loses-readings.md) | A pause of a P1 reader cost the readings of that time |
| [price-column-read-as-energy](price-column-read-as-energy.md) | `Export (€/kWh)` was read as energy |
| [reading-in-duration-error](reading-in-duration-error.md) | A reading in the wrong field appeared in an event |
| [reading-in-refused-event](reading-in-refused-event.md) | A `refused` event printed a reading |
| [register-as-readings](register-as-readings.md) | A register below 250 kWh was published as readings (K11) |
| [register-backfill-silently-skipped](register-backfill-silently-skipped.md) | Samples that filled a large gap were skipped without an event |
| [register-offset-across-files](register-offset-across-files.md) | A register that was 100 kWh too high until the next file gave a reading of 100 kWh |
| [register-read-as-energy](register-read-as-energy.md) | A file of register values gave wrong totals again |
| [resend-accepts-refused-registers](resend-accepts-refused-registers.md) | A resend after a restart recorded the register readings that had been refused |
| [resent-line-loses-queued-readings](resent-line-loses-queued-readings.md) | Lines that were resent during a pause cost the readings after them |
| [rows-above-wider-header-skipped](rows-above-wider-header-skipped.md) | Valid rows above a wider header were skipped as a title |
| [second-header-ignored](second-header-ignored.md) | Rows below a second header were read by the first |
| [stale-register-file](stale-register-file.md) | A register file that ended in a repeated old sample gave readings of 0 Wh |
| [stored-rows-clear-low-run](stored-rows-clear-low-run.md) | A small low run soon after a large load gives a wrong reading |
| [stuck-register-gives-wrong-reading](stuck-register-gives-wrong-reading.md) | A register that stayed at a bad value gave readings without its energy |
| [thousands-point](thousands-point.md) | `1.412` in a column of whole Wh was read as 1 Wh |
| [torn-line-ends-meter](torn-line-ends-meter.md) | A source that restarted within a line ended the meter |
| [truncated-last-row](truncated-last-row.md) | A last row that was cut inside its number was recorded |
| [unchanged-register-confirms-jump](unchanged-register-confirms-jump.md) | A bad register sample that occurred twice confirmed itself |
| [unseen-register-drops](unseen-register-drops.md) | A large export register that fell to 0 was trusted if the meter had not seen it rise |
| [upgrade-after-gap-refuses-forever](upgrade-after-gap-refuses-forever.md) | A checkpoint of version 1 could end a healthy meter's readings |
| [whole-cost-refuses-file](whole-cost-refuses-file.md) | Two true rows of `2,150` cost a whole file |
| [register-passes-after-one-large-rise](register-passes-after-one-large-rise.md) | One busy interval let a refused register pass as readings |
| [solar-morning-refuses-file](solar-morning-refuses-file.md) | The morning of a home with solar panels was refused as a register |
| [p1-late-power-stops-readings](p1-late-power-stops-readings.md) | A stated power that trailed the registers stopped all readings |
| [overlapping-lines-lose-pause](overlapping-lines-lose-pause.md) | A source that repeated its previous line lost the readings of a pause |
