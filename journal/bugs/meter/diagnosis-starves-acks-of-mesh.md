# The diagnosis of one meter stopped the totals of the other neighborhoods of its mesh

**Found by** the model that tested meters. On a relayed mesh of eight neighborhoods of 500, with intervals of 5 minutes, the seven healthy ones read `withheld` from the second interval after the fault.

**Cause.** A diagnosis was urgent whenever a current total of its neighborhood met its floor, however long it took. It then had the window ahead of all acks. The 3,500 meters without one retried singly after the deadline, and the mesh collapsed.

**Fix.** A [deferred](faulty-meter-collapses-nat-mesh.md) diagnosis is never urgent, and pauses while a current total needs the link. Late totals now depend on that class, so it alternates with the probes of absent meters,
which could fill the window for days, and with key setup, which it would have held up for minutes.

**Cost.** The faulty meter's own neighborhood waits longer, because the tests get only the time between two collections.

**Test.** `TestFaultyMeterCostsOneTotalOnEveryLink/relays-4000/5m` in `internal/verify/simtest`, and `TestClassesAreServedInTheOrderOfPriority` in `internal/fog/scheduler`.
