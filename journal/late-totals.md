# Late totals in the fog

## Problem

Version 2 made `withheld` final, and so had to prove that the missing meters were dark. A wrong proof destroyed a total whose readings came minutes later.
[provisional-outcomes.md](provisional-outcomes.md) has the center's half of the remedy.

## Design

A total below its floor sends a count, and is suspended after its deadline: it keeps its reports, and costs no work. Silent meters are asked about once a minute for a quarter of an hour, and
after that only for current totals. Any answer names the meter's previous report, so a meter without a backlog is asked once.

## When to seal a late total

It has no deadline, so the only risk is to leave out a meter that is about to report. Three rules were too eager:

| Rule | Fault | Now |
| --- | --- | --- |
| Four misses make a meter silent | A congested mesh loses four in a row | A meter heard since the close needs two minutes of misses |
| The last moment is one interval after the floor | A long backlog needs more | It is one interval after the last report |
| Behind a NAT, wait one retry period | One lost retry left out 1.5 to 2.5% | [The time that the meters state](meters-behind-a-nat.md#late-totals) |

With the first two, the late totals after a four-hour outage of 1,000 meters with relays went from 97.5% of their meters to 100.00%.

The last moment cannot be dropped. Without it, one meter that answers every request with the wrong type keeps a total open for ever.

Without a NAT, a total waits for retries only once two meters have shown a new address. One such meter and one dead meter used to hold it until the next burst.
