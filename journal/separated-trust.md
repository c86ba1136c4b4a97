# Separating the operator from the enrollment authority

## Problem

Privacy holds against the operator only if the operator can neither enroll its own meters nor choose
the committee. Yet the operator has all the data (400 swaps a day), and the authority is an offline
auditor. What crosses the air gap decides what the authority has to trust.

## Options for the proposal

| The operator sends | Verdict |
| --- | --- |
| Finished, unsigned rosters | Rejected without building it. The operator picks the seed. With 10% of meters colluding, a committee breaks the privacy bound with probability 4.3e-9, so about 2.3e8 seeds of 500 hashes each find one: hours on one core. |
| A list of changes | Smallest (36 KB of CSV for 400 swaps). But it means something only against a base, and the two sides disagree on the base once a signed file goes unapplied. The authority would need every past version. Not built. |
| **Each changed neighborhood's whole membership** | 8.7 MB for 400 swaps, and 108 MB for the fleet. The authority computes the diff itself, against the last roster that it signed, so nothing can be left out of it. |

The authority also chooses epoch, version and seed, and whether a change is an amendment or a new epoch.
A review builds the rosters with a seed of zeros, to find every error; signing builds them again with
real seeds. Signing the fleet takes only 1.6 s longer than reviewing it, and no seed exists before the decision to sign.

## Cases that shaped it

- **Redrawing.** An operator can discard a signed roster and ask again. Signing the last proposal twice
  returns the same bytes. Another proposal on the old base gets a new epoch and a warning. Each draw
  needs a person, which is no way to try 2.3e8 seeds.
- **One proposal, two digests.** The test of that rule failed in 14 of 40 runs. The authority recognized a
  proposal by its file's checksum, and the encoder wrote the map `held_versions` in random order, so writing
  the same proposal again redrew the committee (with the warning). Files are now encoded deterministically,
  and the authority hashes its own encoding of what it parsed.
- **Signed too late.** A roster must be applied three intervals ahead, so files will expire. Signing the
  same version again would give meters two rosters with one number. Versions and epochs therefore skip.
- **Out of order.** With skipping allowed, the center would accept version 3 (planned on 1) over version
  2, silently undoing it. Each signed roster names its base, and `roster apply` checks it.
- **A dead end, found by reasoning and then kept as a test.** The authority refuses one meter in two
  neighborhoods. An unapplied roster of a neighborhood that was never created thus reserved its meters
  and its name for ever. A proposal now lists the versions that the center holds, and the review warns
  of each roster that it leaves out of the check on those grounds.
- **Harvesting holders.** The committee is public, and an unplugged meter keeps its key. In 2,000 meters
  the 5% cap allows 50 swaps, and 22 holders' keys break the bound. The authority starts a new epoch at
  the seventh lost holder, and the diff shows how many remain.
- **Look-alike names.** One row with a no-break space in `Elm Park` created a second neighborhood of one
  meter. IDs are now normalized, and a new one that differs only in letter case is refused.

Renewal extends expiry by amendment. A new epoch for all 4,800 rosters, which expire on the same day,
would repeat the fleet's key setup, and buys little while device keys are static.

## Cost

2.4 million rows (224 MB), 4,800 neighborhoods, 1,200 fog nodes; one run with `GOMAXPROCS=4` on a shared
machine at a load average near 30.

| Step | Whole fleet | 400 swaps (385 amendments, no new epoch) |
| --- | --- | --- |
| `init` or `roster change` | 13.2 s, 1.2 GB | 3.3 s, 0.7 GB |
| `authority review` | 5.8 s, 1.3 GB | not measured |
| `authority sign` | 7.4 s, 1.4 GB | 3.7 s, 0.9 GB |
| `roster apply`, three center nodes | 5.3 s | 0.8 s |

The archive is one 127 MB file, replaced atomically at each signing. A database would save two seconds
a day and complicate the auditor's backup.

## What remains trusted

The tool cannot tell a real meter's key from the operator's. The authority must check joining keys against
a source that the operator does not control. Manufacturer signatures on keys would automate that.
