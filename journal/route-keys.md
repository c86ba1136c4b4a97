# The mesh key, and the order of routes

Both are in route format 3. Neither has a figure to measure, so the options were weighed on their failure cases.

## The mesh key

**Problem.** A relayed report has one tag, which any replica must verify, under a key that a departed replica lacks. Every center
node must hand out the same key, also after a restore.

| Option | Against it |
| --- | --- |
| A random key in the ledger | The log and every backup would hold a secret. A restore brings back a key that a departed replica has. |
| Derived from a counter that rises when a replica leaves | A new ledger field, which a restore must raise like the others. |
| Derived from the route version | No state, but a new cutoff or address changes the key, and relaying fails until the meters have the route. |
| **Derived from the set of replicas and their keys** | Adding a replica changes it too. |

With the last, only members of a set and [their substitutes](self-repair.md) have ever received its key, whatever the history. A restore of the same set gives the same key.

The derivation uses the center's agreement key in the neighborhood's latest roster. Using the first key forever would keep one key for each
mesh, but a thief of that key could then forge relayed reports after its revocation. The cost: during a rotation, the neighborhoods of
one mesh can have different mesh keys.

## The order of routes

**Problem.** Meters compared versions only. A stolen center key that signed version 2^32-1 blocked every later route, under any key.

| Option | Against it |
| --- | --- |
| Limit the step between versions | A restore jumps to the Unix time, and a thief can take many steps. |
| Ignore a stored version once its key is untrusted | A meter trusts a key while it holds an epoch with it, a week after the rotation. |
| **Order by the key's serial, then by version** | Needs the serial in the route, checked against the key that signed. |

Two wrong guesses:

- The plain order is not enough. A moving meter gets its next route signed with the key that its *old* neighborhood knows. If that one
  has rotated and the new one has not, the stored serial is too high for up to a month. So a lower serial is accepted if it is the
  one in the neighborhood's latest roster. Without that last condition, `route_after_key_rotation` succeeds.
- Adding the serial to the version looked like a way to make meters fetch the re-signed route. It does not help a meter that holds
  2^32-1, which never sees a higher version in a manifest. The meter instead fetches the route whenever its serial differs from the roster's.

Four attacks in `privacytest` fail, and each succeeds without its rule. A meter that a thief has routed away still needs its route from outside the link.
