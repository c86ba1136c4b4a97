# Model-checking leadership, receipts and acks

## Problem

Acks now come from the center's outcomes, so the view model checked rules that no longer exist. What remains subtle is the
receipt: it lets a meter pause, and a meter that then goes dark depends on the next leader's finding its report.

"A receipted report is in the total" is false, because a receipt may follow the seal, and one replica may publish alone.
Stating what does hold was most of the work: a frozen set has every report that was receipted before its seal, if its leader
reached a majority of intact disks. Merging a bare majority is not enough, since one of them may have come back empty
(`merge_only_majority`). The leader must wait for every replica that it reaches.

## Size

The first model gave confirmations, receipts and acks steps of their own, and combined a restart, a lost disk and a restore in
one run. Single counterexamples took up to 14 million states, and the suite did not finish in two minutes. Those three steps
disable nothing and only add obligations, so the checker now takes them at once. Each weakening also runs in the smallest of three
models that it needs. Both changes went in together, and the suite takes 6 s. A breadth-first search gives shortest traces, which
made a symmetry reduction and a trace shortener unnecessary.

| Replicas | Leaderships | Restarts | Lost disks | Restore | States |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 3 | 2 | yes | 104.4 million |
| 3 | 3 | 1 | 1 | no | 26.6 million |
| 4 | 2 | 0 | 0 | no | 3.4 million |
| 5 | 1 | 2 | 2 | no | 15.7 million |

All six properties hold in each. Five replicas with two leaderships were stopped after 14 minutes and 14 GB, without a violation.

## What it found

A follower learned the fence only from a leader's Sync, and kept it in memory. It answers the new leader, restarts, and then
accepts the old leader's Sync. The old leader now has a majority for a receipt, and the new one freezes without that report. The
trace has 14 steps (`forget_fence_in_restart`). A node now takes the fence from its assignment before it answers any Sync.

## What it missed

The model has one mesh. The operations manual's trial moved a neighborhood from a mesh with fence 2 to a new one with fence 1. Two
replicas were in both, ignored the new leader's Sync, and never caught up. A move now raises the destination's fence above the
source's, so the fence of a neighborhood never falls.
