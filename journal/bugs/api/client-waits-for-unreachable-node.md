# One unreachable node hung clients for 135 s

**Found by** the model that tested the API. Each other node had failed one request, and was serving again within a second.

**Cause.** Each node was asked once, and the last attempt had no dial timeout.

**Fix.** Nodes that have failed are asked again while another is silent, and a dial ends after 20 s. A first limit of 5 s failed every lookup behind a silent name server, as a tester of the fix found.

**Cost.** Up to two more requests a second from a waiting client.

**Test.** `TestFailedNodeIsAskedAgainWhileAnotherIsSilent` in `internal/platform/failover`.
