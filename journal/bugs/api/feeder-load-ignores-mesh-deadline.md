# `feeder load` ignored a mesh's own deadline

- **Found by** the model that tested the clients.
- **Symptom.** On a mesh with a longer deadline, an overloaded feeder read `incomplete` for a part of each interval.
- **Cause.** The default range ended by the deployment's deadline.
- **Fix.** Each feeder's range ends by the deadlines of its own neighborhoods. One end for all feeders would let the slowest mesh of the fleet delay every overload.
- **Cost.** The rows of one response can be of two intervals.
- **Test.** `TestFeederLoadWaitsForTheDeadlineOfItsOwnMeshes` in `internal/center/api`.
