# Selectively wrong holders put healthy meters on probation

**Found by** the model that fixed diagnosis. Behind a NAT, 22 of 64 holders were wrong for a total and for single meters, but right for the witnesses.

**Cause.** A meter whose digests match most holders, but fewer than the threshold, counted as ignoring the pass, because it may have forged them. `f674837` has the same rule.

**Fix.** Such a pass counts against nobody while a total is pending with wrong responses that the leader cannot locate, which shows that holders are at fault.

**Cost.** Meanwhile a meter that does forge its digests is not put on probation or quarantined for it. It stays a suspect.

**Test.** `TestSelectivelyWrongHoldersPutNoMeterOnProbation` in `internal/verify/simtest`.
