# Where the center decrypts

## The problem

Nearly every neighborhood misses a meter, so all 4,800 reach the cutoff in the same
instant. Each then needs a freeze, 64 holder authorizations, a decryption and a signature.
All of that is added latency.

`go test ./internal/center -run '^$' -bench Burst/elgamal/4800$ -benchtime 10x -cpu 8` sends
the whole burst at once from 1,200 TLS connections to three nodes with real disks, and checks
every total on the HTTPS feed. The nodes and their clients share those 8 processors, on a VM
whose load average was 17 to 280 on 32 cores. One real ciphertext per interval serves all
neighborhoods, each of which decrypts it with its own copy of the keys. The rows below are
three alternating runs.

CPU per total in the first profile:

| Step | µs | Runs on |
| --- | --- | --- |
| Decrypt (ElGamal; Paillier takes about 5,000) | 202 | one node |
| Hash the included list and sign | 56 | one node |
| Read the frozen set and authorize 64 holders | 65 | one node |
| Apply the freeze and the outcome | 36 | every node, serially |

## In the apply loop, or before the proposal

Decrypting in the apply loop lets every node check the total, but it is serial, and each
node repeats it. Decrypting before the proposal is parallel and happens once. We
approximated the first by limiting the whole cluster to one worker:

| | Median latency, ms | Maximum, ms |
| --- | --- | --- |
| Serial | 1,552, 1,485, 1,095 | 3,039, 2,382, 1,936 |
| **Parallel, before the proposal** | 584, 458, 473 | 966, 688, 704 |

With Paillier the serial loop would take 4,800 × 5 ms = 24 s (computed, not run), and block
view changes meanwhile. What we give up is small: Raft already trusts its members, and
they all hold the same keys.

It is safe because a frozen set never changes, so a result is valid whenever it is applied.
The trap is a node that has not yet applied the freeze. It must answer neither "not frozen"
nor "undecodable", least of all to a conclusive Publish. It waits for a read barrier in just
that case, and in any case the ledger, not the proposer, chooses the answer.

Withheld outcomes that the ledger decides by itself are signed in the apply loop, which
works because Ed25519 is deterministic.

## Bounding the workers

At first each request decrypted on its own goroutine. We expected 1,200 runnable goroutines
to starve heartbeats and cause elections. That was wrong: no run had one. The real cost was
that Raft and the feed queued behind all decryptions, so nearly every total appeared at the
end. A first-in, first-out pool of three quarters of the processors changes that:

| | Median latency, ms | Maximum, ms |
| --- | --- | --- |
| ElGamal, unbounded | 524, 845, 488 | 998, 1,142, 700 |
| **ElGamal, pool** | 535, 444, 412 | 1,099, 827, 698 |
| Paillier, unbounded | 4,527, 4,307, 4,639 | 4,761, 5,034, 5,257 |
| **Paillier, pool** | 2,874, 2,671, 4,350 | 6,199, 5,258, 8,374 |

For ElGamal the gain is near the noise. For Paillier it is a trade: a lower median, and a
higher maximum, because 6 workers replace 8. We kept the pool, because a view change needs no
worker, and so no longer waits behind a burst.

Three more bounds keep an overload from feeding itself. A fog node has at most 16 requests in
progress on a center node. A request decrypts each interval once, because a failed decryption
searches the whole range. And a finished decryption is committed even if its caller has timed
out, so the retry finds the interval settled.

At ten times the fleet (`-bench Burst/elgamal/48000 -benchtime 5x -cpu 12`, one run), the last
of 48,000 totals was on the feed after at most 3.7 s, with a median of 3.0 s.

## Keys

Decryption and grants need an X25519 agreement with every meter: 21 ms for a neighborhood,
and 100 core-seconds for the fleet. Every node computes them in the background, because any
fog node may turn to it at the cutoff, and a request computes what is still missing. Each node
keeps them in [a local cache](secret-cache.md), so snapshots and backups hold no secret.

Key setup first shared the pool above. A fleet-wide rotation would then have put 100
core-seconds ahead of the next freeze, so it has its own pool of half the processors.

## What is left

A total costs about 800 µs of CPU across the three nodes and the benchmark's clients, of
which about 320 µs is the cryptographic steps in the first table. The serial floor is the
apply loop: 4,800 × 36 µs = 0.17 s. Against a radio round trip of a second or more in the same
path, we stopped here at first. [cutoff-burst.md](cutoff-burst.md) continues.
