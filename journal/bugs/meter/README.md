# Bugs: the meter process and its storage

| Entry | Bug |
| --- | --- |
| [backlog-encryption-blocks-meter](backlog-encryption-blocks-meter.md) | A meter encrypted its whole backlog before it sent or answered anything |
| [closed-event-pipe](closed-event-pipe.md) | The meter died when the reader of its events exited |
| [diagnosis-starves-acks-of-mesh](diagnosis-starves-acks-of-mesh.md) | The diagnosis of one meter stopped the totals of the other neighborhoods of its mesh |
| [equal-holder-errors-lose-total](equal-holder-errors-lose-total.md) | Two holders with the same error made a total undecodable |
| [faulty-meter-collapses-nat-mesh](faulty-meter-collapses-nat-mesh.md) | One faulty meter stopped every later total of a multi-hop mesh behind a NAT |
| [faulty-meter-spoils-backlog](faulty-meter-spoils-backlog.md) | A meter that became faulty during an outage cost several totals of the backlog |
| [final-event-lost](final-event-lost.md) | A reading had no final event if the meter was killed while it settled |
| [full-stdout-pipe](full-stdout-pipe.md) | A meter whose output was not read stopped, and ignored SIGTERM |
| [reading-survives-erasure](reading-survives-erasure.md) | The last reading of a register source outlived its erasure |
| [refused-keygen-changes-owner](refused-keygen-changes-owner.md) | A refused `meter keygen` by root made the state unreadable |
| [restart-erases-bundles](restart-erases-bundles.md) | A restart of all relays after the burst erased the bundles |
| [resumed-meter-denies-its-reading](resumed-meter-denies-its-reading.md) | A meter that resumed from a pause said that it had no reading, and was left out |
| [slow-diagnosis-spoils-further-totals](slow-diagnosis-spoils-further-totals.md) | On a slow mesh, one faulty meter made several totals undecodable |
| [torn-meter-sector](torn-meter-sector.md) | A torn sector cost a meter its identity (K16) |
