# Collectors showed which home was dark, also on the open metrics ports

- **Found by** the model that tested the limits.
- **Symptom.** Where each meter has its own source prefix, `/v1/collectors`, `mesh list` and the metrics of the center and the fog had a row with one meter and no report, without the scope `meters` or an audit record.
- **Cause.** Each prefix was a collector, whatever its number of meters. The 32nd, which all further meters share, had the prefix of one of them.
- **Fix.** `rpc.MergeSmallCollectors` joins the collectors of fewer than 5 meters under `::/0`. If those are fewer than 5 together, it adds them to the smallest other collector, since such a row would still single them out.
  The fog applies it to its metrics and measurements, and the center to what it receives, because the sender may be of an earlier release. `::/0` is a prefix, so an earlier center accepts it. Congestion control is unchanged.
  I read every path, finding, metric and log call of the center and the fog for the same mistake. Four log messages of the fog named a meter or its slot, and no longer do. `fogsum status` names the quarantined meters, with an audit record.
- **Cost.** A small collector has no row of its own, and a named one can include up to four meters of other prefixes.
- **Test.** `TestNoCollectorBelowThePrivacyFloorIsNamed` in `internal/center/service`, and `TestNeitherStatsNorMeasurementsNameThePrefixOfOneHome` in `internal/fog/node`.
