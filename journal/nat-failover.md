# Failover behind a NAT

## Problem

`scenarios/links/nat.yaml` kills the leader 1 s before the cutoff, at five times real time. It added 2.1 to 3.3 s, for a limit of 3. A deterministic copy showed two causes:

- A NAT admits only the replica to which a meter has sent. The new leader could not ask a holder before its next poll had timed out at the old one: up to 24 s at the default timing.
- The new leader waited for three more attempts of every missing meter, 18 s, although they had made them before the failure.

## Options

| Option | Result |
| --- | --- |
| Holders poll every replica | Not built: each further poll and ack takes about 0.4 MB of a holder's 2 MB a month, of which 1.47 were used. |
| Holders poll a follower only | Not built: it moves the problem to that follower's failure. |
| A keepalive without a reply to the next replica, for every ack | 1.74 MB, but a neighborhood below its floor took 2.37 times the calm airtime, for a limit of 2. |
| **The same, until the cutoff** | 1.75 MB, and 1.94 times. |
| No wait for missing meters after a gap of under 6 s | 0.5 s added after a crash, but 4.9 s after a pause, whose detection exceeds that gap at five times real time. |
| **A wait of 1.5 times the part of the outage in which meters still had attempts to make** | 0.5 s after a crash, and 1.8 to 2.0 s after a pause. |

On real processes the scenario now adds 0.7 to 0.8 s, in three runs.

## Limits

A holder sends no keepalive on a link near its capacity, or after the cutoff. A failure more than 25 s after the cutoff therefore still waits for the polls.
