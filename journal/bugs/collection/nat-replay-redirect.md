# Behind a NAT, a replay redirected a meter's requests

**Found by** the model that tested the guards (K21). Old reports, replayed from another address, drew the share requests there, and 5 of 5 totals were late.

**Cause.** The leader took the source of any authentic datagram as the meter's path, and so did a follower for keepalives.

**Fix.** Only a datagram that cannot be a replay replaces a source that is still in use. Any other new source is an alternate, which gets the request after every second timeout, or every fourth once the meter has shown another address.
Sending to both was not built: a NAT that gives each replica its own port would double the requests on a congested link.

**Cost.** After a real change of the binding that only a poll shows, the first request is lost.

**Test.** `TestReplaysBehindANATDoNotRedirectRequests` and `TestReplayBehindANATRedirectsNoRequest` in `internal/fog/node`.
