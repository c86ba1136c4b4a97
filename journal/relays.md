# Bundles at relays, or none

## Problem

A report is a quarter of its frame, and the border router's frames are the bottleneck.

## Design

A meter hands its report, and its children's, to its parent in link-local datagrams. A head keeps them until the fog asks, ten at a time, through the same window as any request.
Each report keeps its own tag under the mesh key, so a relay needs no trust.

## Measurement

The largest measured mesh on one collector with 95% of the totals of 100 seeds passing, with a burst of 30 s, or of 2 s where marked. [performance.md](../docs/performance.md#radio) has the neighboring sizes.

| kbit/s | Without relays | With relays | Gain |
| --- | --- | --- | --- |
| 50 | 125 | 200 (2 s) | 1.6 |
| 150 | 450 | 1,000, or 1,500 (2 s) | 2.2 to 3.3 |
| 300 | 900 | 2,000 | 2.2 |

The aim was four times. In calm weather 2,000 meters at 150 kbit/s take 58 s. In a storm the first 50 s go to the repair of routes, in which the fog fetches under a third of
the reports, and 74% of the totals pass.

| Variant | Result |
| --- | --- |
| Two bundles in flight instead of one | 12 to 25% instead of 62% (2,000 meters, 12 seeds). Heads cannot hear each other, so their long frames collide. |
| Three or four in flight | 6%, 2% |
| A bundle costs half its reports | 41% instead of 62% |
| Heads announce themselves unasked | 44% instead of 100% in the first interval, at 50 kbit/s. The fog now finds them through the parent that each answer names. |

Not tried: several datagrams from one head for one request. They would not collide with each other.

## Why relays do not add ciphertexts

A sum of ElGamal ciphertexts would put a whole subtree in one report's space, but:

- The fog could not check whose reports are in it. A relay could add or drop one, and the total would be wrong or undecodable. With separate tags it costs only time.
- When a route changes, a report travels twice. Sums that overlap cannot be combined, while a set of reports ignores a duplicate.
- A diagnosis tests single reports, and a late total adds single reports to those that it has.
- Neighborhoods are interleaved on a mesh, so a subtree needs one sum, and one list of members, for each.
