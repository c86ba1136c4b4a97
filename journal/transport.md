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

SYN retransmission backs off too, hence the short dial timeout. The TLS handshake keeps its own long one, so
that an overloaded server is not redialed.

## Slow links and DNS

Those fixed timeouts, and a hedge after 1 s of silence, assumed a fast network. Now:

- A dial starts another attempt every 1.5 s and cancels none, so nothing has to fit a timeout. Repeated attempts
  use the last resolved address.
- The stall timeout is 3 s plus 8 times the TLS handshake, which takes one round trip.
- A fog node adds 4 round trips to the silence after which it asks another center node. Only a poll raises its
  estimate, by at most a doubling plus 100 ms, and any faster response lowers it. A mean of the latencies would
  have let a busy or paused node slow the next failover.

Real TCP through a TUN device that delays packets and drops 2% each way: 20 clients of three servers, for 150 s.
Ranges are over three runs, which ran at the same time.

| Round trip | | First answer, slowest (s) | Failed exchanges | Requests served per exchange | Redials | Slowest exchange (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 s | Before | 3.8–3.9 | 0 | 1.07–1.08 | 0 | 2.0–2.5 |
| | After | 2.8–5.9 | 0 | 1.00 | 0 | 2.7–4.0 |
| 1.0 s | Before | 5.4–5.5 | 1–4 | 1.57–1.59 | 1–6 | 2.3–3.0 |
| | After | 5.3–5.4 | 0 | 1.00 | 0 | 5.0–6.6 |
| 1.5 s | Before | 19–24 | 10–18 | 2.13–2.15 | 2–20 | 3.0 |
| | After | 9.1–10.5 | 0 | 1.01 | 0 | 7.2–10.0 |

The cost is the last column: the needless copies also hid retransmissions.

With the first of two DNS servers silent, one client never connected in 45 s before, and connects in 5.1 s now,
which is the resolver's timeout. My first reproduction, with 20 clients and one name, passed on the old code: Go
shares a lookup between dials, and some dial always kept it alive.

A longer stall timeout first broke the replacement of a half-open connection. The server's ping, at 20 s,
counted as activity for a client whose own timeout now ended at 25 s. The server pings at 30 s.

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

## Idle traffic

`natural-load` with two intervals, 240 s between them, from the kernel's counters of each fog node's TCP sockets (`ss -ti`), both ways,
with 52 B of headers per segment. One run each.

| Version | Payload (B/s) | Segments/s | Total (B/s) | CPU (ms/s) |
| --- | --- | --- | --- | --- |
| `cd17f01` | 173 | 6.3 | 500 | 0.46 |
| Idle heartbeats and polls every 30 s | 95 | 3.5 | 277 | 0.36 |
| **Also pings every 2 minutes instead of 10 s, and no TCP keepalives** | 32 | 0.9 | 79 | 0.28 |

A fog node sends heartbeats or polls whenever it waits, so `TCP_USER_TIMEOUT` finds a broken connection without pings. An operator's
call only waits, and keeps the 10 s.

## Rejected certificates

The reconnect delay of 750 ms suits a partition. A fog node with a certificate of another CA repeated its handshake with six center nodes
at that pace. One run each, over 300 s after 150 s of warm-up, counted by a TCP proxy, so without IP and TCP headers:

| | Connections | MB a day |
| --- | --- | --- |
| `511d4af` | 2,369 | 2,556 |
| **A second backoff, for rejections only, up to a minute** | 30 | 32 |

Raising gRPC's own limit would slow the recovery from every partition. The wrong guess was that a rejection is an error of the handshake: in
TLS 1.3 the client's handshake succeeds, and the first read fails. So each handshake counts as rejected until the server has sent data.

## Generated codecs

Microseconds with vtprotobuf and with the standard codec, one run on a busy machine:

| Message | Marshal | Unmarshal | Clone |
| --- | --- | --- | --- |
| An envelope with four batches | 0.9, 3.6 | 3.5, 6.5 | 2.3, 5.1 |
| A freeze | 0.4, 1.0 | 1.0, 2.0 | 0.9, 2.3 |
| Its response | 0.7, 1.2 | 1.3, 1.6 | 1.0, 1.7 |
| A ledger group | 0.2, 0.5 | 0.5, 0.5 | 0.2, 0.4 |

An envelope costs about 370 µs in wake-ups, and a total 540 µs in the center. The plan was to keep the generated code for the busiest
files, but it saves 1 to 2% even there, so all 33,000 lines went. An alternating run of `BenchmarkBurst` was too slow on that machine to finish.
