# Closing, preceding and cancelling rosters

**Problem.** A trial with 889 meters found two dead ends. A roster could not be empty, so a merge left one meter behind,
whose withheld totals made every fleet roll-up incomplete. And a change had to follow the previous one, so one that was
scheduled 30 days ahead blocked an urgent retirement. Epoch keys make the second routine: rotations are signed up to 7
days ahead of a 30-day period, which would block about a quarter of the neighborhoods at any time.

The options below were compared by reading what each would do to the meter, the ledger and the authority. Only the
chosen ones were built.

## Closing

| Option | Result |
| --- | --- |
| A flag at the center, unsigned | Meters never learn that their enrollment has ended, so a merged meter does not look for its new route. |
| An amendment that removes everyone and lowers the expiry | Our first plan. Meters then refused expired rosters, so one that was dark at the closure could never install it. |
| The same without lowering the expiry | Our second plan. It needs an exemption from the 5% limit, and fails after a format 1 roster, an expired one, or a closure that was signed too late to apply. A destroyed neighborhood is exactly one that cannot rotate out of those states. |
| **An epoch without members** | Chosen. It needs no keys and follows any roster. The rules for an epoch that omits a meter already end its enrollment and forward it. The fog and the center only skip its scheme. |

## Preceding

| Option | Result |
| --- | --- |
| Keep future changes unsigned at the center, and sign them when due | Cancelling is trivial, but a signed rotation still blocks the last 7 days. It would be a second mechanism. |
| Always start a new epoch | Each urgent retirement spends one of three monthly committee draws, and drops the scheduled change. For up to a day after a rotation is applied it is impossible, because meters have not uploaded their next keys. |
| **Amend the current epoch, and each later one** | Chosen. The later epochs get new versions too, so versions still ascend with epochs and the meter keeps one counter. A joining meter spends its key on the first epoch and enters the next with a late key. |

A cancellation is a new epoch that supersedes the scheduled ones. Letting an amendment undo a removal would avoid the
draw, but cannot undo a scheduled epoch, so both would be needed. The cost is the wait for keys after a scheduled epoch.

## What we got wrong

- Meters took an epoch's first interval as always confirmed, because no later epoch could start before it. After a
  cancelled merge, every moved meter would have sent that interval's only report to the wrong neighborhood.
- Once the destination drops the superseded roster, its fog nodes do not know the meters that were to move, and ignored
  them. Those meters could not learn of the cancellation. The leader now gives unlisted meters the public sections, which
  is also what lets a meter tell `not_enrolled` from `unreachable`.
- The authority checked size and peers on the final membership only. A preceding removal could rely on joins 30 days away
  that the operator then cancels. Both memberships are now checked.
- A meter that was moved and then removed in the same interval did not count as retired. Now its former enrollment decides.

On real processes (70 meters, 3 fog nodes, 3 center nodes), a swap before a scheduled rotation and the cancellation of an
installed merge left 84 of 84 totals published and exact.

## Names and feeders

Outcomes sign the neighborhood's ID. A dated ID would break every consumer's series at the rename, and the import of
outcomes after a restore from an earlier backup. So the ID is permanent, and the name is dated like the feeder.
Storing the feeder in each outcome would cost bytes in every row, and leave pending rows without one. The ledger instead
keeps a short list of changes, and refuses one that precedes any outcome.

## Looking up a meter

See [meter-lookup.md](meter-lookup.md).
