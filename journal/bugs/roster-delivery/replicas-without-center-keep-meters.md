# Replicas that lack the center keep their meters (open)

- **Found by** the model that wrote the self-repair, as a known issue.
- **How it shows:** every replica is cut off from the center and its substitutes, and still answers the meters. No total is published until one of them reaches the center. None is lost.
- **Cause:** a meter probes its rendezvous nodes, and takes a route from another node, only while no replica answers.
- **Considered, and not built:** probing once every replica has withheld its manifest for some intervals. At the normal rate, that adds eight datagrams for each meter and interval to every long outage of the center.
  At a lower rate, or with some meters on earlier firmware, the substitutes would meet the floor and seal without live meters that have not moved yet. That turns a late total into a short one.
- **Test:** `TestMetersLeaveReplicasThatLackTheCenter` in `simtest`, which is expected to fail.
