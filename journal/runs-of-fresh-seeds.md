# Runs of fresh seeds

The target is 100,000 fresh seeds of `TestSeeds` that lose no total. These runs cover 24,000, on three commits, so it is not yet met. [Earlier runs](runs-after-the-redesigns.md#random-seeds) predate the changes to relays, NAT and leadership.

| Commit | Seeds | Wrong total, or a broken privacy rule | Lost total | A live meter left out | Late total |
| --- | --- | --- | --- | --- | --- |
| `3f32473b` | 6,000 from 31000000 | 0 | 0 | 0 | 0 |
| `575a8cdd`, with the three commits that end at `a0baee72` | 14,000 from 31006000 | 0 | 0 | 0 | 5 |
| `b98db59e` | 4,000 from 31030000 | 0 | 0 | 0 | 0 |

A run from 31020000 was stopped early without a failure, and is not counted. A seed ends at its first violation, so a late one says nothing of its later totals.

| Late seeds | Pattern | State |
| --- | --- | --- |
| 31006538, 31013912 | The leader is cut off in the burst, and takes a few reports with it. The other reports keep arriving, so its successor asks only when the burst ends. That adds 5.4 and 4.2 s, where 3 s are promised. | Not fixed |
| 31008057, 31010834, 31011110 | 40 meters on 50 kbit/s miss the deadline of interval 1000007. The first two plans change the scheme, and so have a key setup. The third drains a fog node. | Not traced. At `d8afc3a4` only 31010834 fails. |

## Tests that passed only on their own seeds

| Test | Failing seeds before | Cause | Now |
| --- | --- | --- | --- |
| `TestMeterWithANewAddressIsNotLeftOut`, after an outage on a channel | 4 of 150 | [The seal did not wait for announcements](address-changes.md#meters-that-move-during-an-outage-of-the-link). | 0 of 150 |
| `TestDiagnosis/keys-100kbps` | 3 of 6 | [Retries delayed the requests](bugs/diagnosis/suspects-delay-second-total.md#the-link-stayed-idle-after-the-burst). | 0 of 6 |
| `TestRadio/lossy` | Seed 0 | Jitter had once looked like a queue. That disabled the rule for lossy links for good, so 4 misses left out a live meter. | 0 of 3 |
| `TestRosterChangeThatMetersHaveNotFetchedDelaysNoTotal/short_interval` | 3 of 16 | The syncs collapse the mesh in each idle period of 27 s: 393 requests got 6 replies. The holders then fetch the roster during the recovery, which takes over 45 s. | Open, as `TestRosterChangeWithAShortIdlePeriodDelaysNoTotalInAnySeed` |
| `TestTotalThatNeedsSuspectsWaitsForTheirTests` | 5 of 20 | Three totals have one meter more than the test expects. In the traced one, a dark meter returned before the freeze, which is correct. Two have one fewer. In the traced one, the meter on probation had its next test 22 s after the freeze. | Open, as part of `untested-suspects-omitted`. The test is unchanged. |

## After the last fix

Of 20,000 seeds from 52000000, at `94a1c255`, seven fail. Each has a late total on a multi-hop mesh of 50 kbit/s: 52001824, 52002858, 52004778, 52007414, 52008023, 52015125 and 52015458.
[Each is a collapse](slow-mesh-syncs.md), and no seed reported a wrong, lost or short total.

## A blackout from which a large mesh does not recover in time

This scenario failed with and without supply statements, until [bundles of acks preceded the backlog](storm-tail.md#a-blackout):

```yaml
seed: 2
neighborhoods: [{count: 8, meters: 500}]
fog_nodes: 3
placement_skew: 100
intervals: 5
timing: {interval: 300s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 2s}
radio:
  multihop: {phy_kbps: 150, relays: true}
faults:
  - {action: meters_lose_supply, fraction: 1, interval: 0, at: -100s, for: 250s}
```

## The release

77,000 seeds ran from 80000000: the first 47,000 at `9f88363b`, and the others at `73990558`. The target was 100,000, for which the time did not suffice. 30 failed, and **none with a wrong or lost total.**
A seed ends at its first violation, so these 30 did not reach the check for lost totals. None of them is traced.

| Kind | Link | Count | Seeds |
| --- | --- | --- | --- |
| A total is late | Others | 8 | 80003258, 80015682, 80023291, 80042118, 80055623, 80062235, 80064326, 80065366 |
| A total is late | A multi-hop mesh of 50 kbit/s | 15 | 80009422, 80010624, 80012776, 80014610, 80027490, 80027712, 80030129, 80030861, 80035571, 80037961, 80039301, 80046642, 80046713, 80064948, 80069594 |
| A total lacks a live meter | A multi-hop mesh of 50 kbit/s | 4 | 80000977, 80024971, 80045655, 80047466 |
| A reading has no final ack | Others | 3 | 80011293, 80054839, 80075100 |

An earlier 10,000 from 72000000, at `bb1e75da`, had one late total and two omissions. In 72008028 a key setup filled 50 kbit/s. In 72002327 the leader reached its meters only through a replica,
with a round trip of 1.5 ticks. The polls of seven heads then took the whole window, because their period is capped at 12 ticks, and a queued request waited until the seal.
