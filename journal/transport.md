# Connections between nodes

## Recovery from a partition

TCP doubles its retransmission timeout while packets are lost, so a connection stays silent long after
the network heals. gRPC's keepalive cannot ping more often than every 10 s, but its timeout is also set
as `TCP_USER_TIMEOUT`, which acts on any unacknowledged data.

Client and server ran in two network namespaces, joined by a bridge whose port was disabled for a while.
The client called every 50 ms with a 300 ms deadline. Seconds from healing to the first answer, worst of
three runs:

| Partition | 2 s | 8 s | 15 s | 30 s |
| --- | --- | --- | --- | --- |
| No stall timeout | 1.4 | 5.5 | 11.6 | 23.5 |
| Stall timeout 3 s, dial timeout 20 s | 1.4 | 0.6 | 3.6 | 3.7 |
| **Stall timeout 3 s, dial timeout 1.5 s** | 1.4 | 0.3 | 1.2 | 0.9 |

SYN retransmission backs off too, hence the short dial timeout. The TLS handshake keeps its own 15 s, so
that an overloaded server is not redialed. The cost: a link with a round trip above 1.5 s never connects.

## CPU per message

`go test ./internal/platform/transport -run '^$' -bench . -cpu 1`: one 200-byte call per millisecond, both ends in
one process, sleep included. Three alternating runs on a busy machine:

| Variant | CPU µs per call | Client writes per call | Allocations |
| --- | --- | --- | --- |
| As chosen | 336, 369, 390 | 1 | 154 |
| gRPC's dynamic windows | 350, 394, 404 | 2 | 168 |
| gRPC's 32 KB read buffer | 338, 357, 383 | 1 | 154 |
| gRPC's reflection codec | 353, 378, 419 | 1 | 152 |

Static windows halve the writes, because the bandwidth estimator pings after each isolated message. I
expected a large gain in CPU from that, and got 1 to 9% per pair of runs, which is within the noise. The
read buffer and the codec make no measurable difference at this size. Waking up dominates, so the way to
save CPU is to send fewer messages.

## Identity

A certificate's DNS names are `fog-17.fogsum.invalid` and `fog.fogsum.invalid`, so `crypto/tls` verifies
role and node with no custom verifier and no tie to an address. Each handshake rereads the three files,
which needs no watcher. There is no revocation list: replacing the CA revokes, and reissuing all 1,204
certificates takes 0.7 s.
