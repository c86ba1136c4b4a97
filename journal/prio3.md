# The peer: Prio3Sum

Prio3 is the standard for private sums, so it is the reference for server cost. `go test -bench . ./experiments/prio3` runs CIRCL's
Prio3Sum for 21-bit readings, with both aggregators in one process and no I/O or transport encryption, and checks the total.

Three runs on a shared 32-vCPU AMD EPYC VM gave 138, 144 and 140 µs per report, with 1,392 bytes of shares. The like part of fogsum,
combining plus a report's share of unmasking, takes about 7 µs for 32 bytes. The fog tier's whole cost, with network and fsync, is in
[docs/performance.md](../docs/performance.md).

The two do different jobs. Prio3's time and bytes go to a proof that each reading is in range, which fogsum lacks, and it needs no dropout
recovery. But it is private only if one of the two aggregators is honest, and here one operator owns every server.
