# Scheduling a new epoch every month

## Problem

Forward secrecy needs a new epoch every 30 days in 4,800 neighborhoods, where rosters used to last a year and were extended
by amendment. All first rosters begin at the same moment, key setup shares each mesh's airtime, and the signer is offline.

## Validity

| Option | Verdict |
| --- | --- |
| Expire at day 30, and extend to 45 by amendment when a rotation is late | The usual reason for lateness is that the authority has not signed, and the extension needs it too. |
| **Expire at day 45, and rotate at day 30** | 15 days of slack with no action. It gives a hostile operator nothing, because it could always ask for the extension. |

## Spreading

| Option | Verdict |
| --- | --- |
| Rotate 30 days after the last epoch began | The whole fleet stays on one day for ever, and again after each `rotate --all`. |
| Propose the oldest thirtieth each day | It depends on the timer and the authority keeping pace, and a missed week leaves a lasting cluster. |
| **A fixed phase for each neighborhood** | It needs no state, and any number of missed or repeated proposals gives the same times. |

The phase is the fraction of the number times the golden ratio. A hash would spread the fleet as well, but often put two
of one mesh's four neighborhoods on the same day. Four consecutive numbers are always over four days apart (0.146 of the
period). In the test, 60 neighborhoods over 100 days have at most 3 rotations on a day, for a mean of 2, and every
epoch after the first lasts exactly 30 days.

My first rule capped every epoch at 30 days. A neighborhood whose phase fell within the signing delay after its first roster
then rotated at day 30, missed its phase again by the same margin, and so on for ever: with a delay of five days, a sixth of
the fleet on one day. An epoch may therefore last up to 37 days once, to reach its phase.

## The horizon

`roster renew` looks 7 days ahead. A month would mean one signature a month, but each roster would be live, and its
committee public, for up to a month before its first reading. The authority signs daily anyway, for about 400 swaps. The
alert begins 14 days before expiry, so a healthy neighborhood never raises it, even in a 37-day epoch. The old threshold,
a quarter of the lifetime, would have given 11 days.
