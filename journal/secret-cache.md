# Keeping the center's secrets across a restart

A center node needs an X25519 agreement with each of 2.4 million meters, which takes 110 core-seconds. They were held
only in memory, so a restart of all nodes just before a cutoff delayed every total.

| Option | Why, or why not |
| --- | --- |
| Store the secrets in the ledger | They would be in every snapshot and backup. |
| Store them in Pebble, outside the replicated keys | Damage would stop the node, and a deleted value stays on disk until a compaction. |
| Also store the derived pads | It doubles the size and ties the format to a scheme, to save about 2 s. |
| **One encrypted file for each epoch** | 77 MB for the fleet. Any failure is a cache miss, so it needs no fsync. |

Only the last was built. The table has the burst that follows a kill of all three nodes, as `centerbench -processors 2`
runs it, in three alternating runs. The page cache was warm.

| | Median, s | Maximum, s |
| --- | --- | --- |
| No cache | 28.5, 24.0, 22.6 | 29.6, 25.6, 22.8 |
| **Cache** | 2.3, 2.1, 2.3 | 2.4, 2.3, 2.3 |

The files are bound to the meters' public keys and not to the epoch's number, because a secret is a function of exactly
those keys and the center's. So even a restored ledger that reuses an epoch number cannot load a wrong secret.

## Erasure

The cache does not weaken the erasure of a retired meter's key. That erasure protects the meter's pads with the holders,
which the center never has. The cache opens only with the center's agreement key, and whoever has that key can compute
the same secrets from the rosters, which the ledger keeps forever. A file is still deleted within a minute after its
epoch's last interval settles.

A fleet-wide rotation still takes the whole 110 core-seconds, in the background. [rosters-on-disk.md](rosters-on-disk.md) continues: a node with an
empty disk now copies the files, and a file lasts for one more epoch.
