# Measuring a radio in virtual time

## The problem

The radio targets are stated over 100 seeds. One real-process run of `mesh-storm` takes over 7 minutes, and a four-hour outage
takes four hours. The [deterministic simulation](deterministic-simulation.md) was fast, but had at most 40 meters in a
neighborhood and no airtime. Its checks also described views and early acks, which protocol version 2 removes.

## Making a seed cheap

In the first profile, key setup for 2,000 meters took 5.3 s, and each seed's two intervals 1.7 s.

| Option | Result |
| --- | --- |
| Key setup in every seed | 7.0 s per seed |
| A stand-in scheme | Not built. Datagram sizes and the exactness check would no longer be the product's. |
| Key setup once, and a copy of every disk for each seed | 1.7 s per seed. Chosen. |

The copy needs no code in the product: every process restarts from its own storage. The template runs on an ideal link, so
its traffic is also the minimum airtime of a key setup, whatever the roster format.

We had not expected the restart to cost airtime. Each seed configures its radio, which raises the route version, and all 2,000
meters then downloaded a manifest although they had been given that route: 29 s of a 250 kbit/s mesh. A meter now advances its
generation when it stores a route.

The fog of version 1 served as the check on the model. At 250 kbit/s it published the storm in at most 91 s with 96.8% of the
live meters (4 seeds). At 60 kbit/s a calm interval took 288 s, and the queue dropped reports worth 639 s of airtime (1 seed).

## Checks for version 2

- **Acks** are compared with the committed outcome. The exception for rolled-back disks is gone.
- **Receipts.** "The report is in the total" is too strong, because a single surviving replica may publish. So the check reads
  the disks when the receipt is sent, and requires the report in a proposal only if its leader could reach one of them.
- **Clocks.** If meters and servers agree on a wrong decade, nothing can notice. A seed gives large steps to only one side.

The first seed that detected each mutation, in one run:

| Mutation | Seed | Mutation | Seed |
| --- | --- | --- | --- |
| Ack before the outcome | 1 | Ignore the meters' clocks | 13 |
| Ack an excluded report | 9 | Expire by server clocks | 13 |
| Receipt without a majority | 1 | Trust one center clock | 6,234 |
| Receipt before fsync | 1 | Ignore the backhaul's round trip | 18 |
| Freeze without a merge | 97 | Withhold without evidence | 17 |
| Freeze under an old fence | 5 | Remove the restart gate | 247 |

The 6,234 showed a weak generator: a wrong clock seldom hit the center node that the leader uses, for long enough. Single
failures now aim at that node, and half of them last until the end.

## Mistakes in the simulation itself

- 266 of the first 600 seeds failed as a wake-up loop, and we blamed the fog. The simulation overflowed a timer that never fires.
- It gave a NAT a 30 kbit/s channel with 30 holders and 5 replicas. Their keepalives alone take 21 kbit/s, and the mesh never
  recovered. That is a real limit of the NAT mode, and it is not fixed. Seeds now draw a NAT only from 150 kbit/s.
- It rounded the cellular dropout of 0.5% up to 1%, which with 8% dark sometimes exceeded the privacy floor.
