# A total stays unsealed after random faults, although meters have its readings

- **Found by** 55,000 seeds of `TestSeeds` from 8300000, at `91dbb27`. 21 others miss a deadline, and 10 leave out a healthy meter.
- **Symptom.** `no_lost_total` in seeds 8302528, 8303678, 8311295, 8312383, 8319543, 8322864, 8325178, 8330841, 8331043, 8334526 and 8340368. None has a NAT, and three have an unlimited link.
  Each run ends at the violation, so we do not know whether the total is published later.
- **Cause.** Not traced. None of these seeds shows it at `b4cae8f`, two do at `57cd58f`, and all at `0e46ed5`. That suggests a regression, but proves none: any change of timing redraws a seed.
- **Test.** `TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed` in `internal/verify/simtest` is expected to fail.
