# A root above the authority, and rotating the keys below it

## Problem

Each meter pinned the authority's one key and the center's three. None could be replaced without provisioning 2.4
million meters again, and the authority's key was in use every day. A review also gave one meter the operator's key as
its `authority_key`: it contributed to exact totals, so nobody noticed, and a forged roster then read it.

## The certificate

| Option | Verdict |
| --- | --- |
| X.509 | Not built. Every meter downloads the certificate with each roster header, firmware would need a DER parser, and it has no threshold. |
| A threshold signature (FROST) | Not built. It saves 65 B, but needs a joint key generation and two rounds between holders who should never have to be online together. |
| **Plain Ed25519 signatures, counted** | 176 B for two of three. A file goes from one holder to the next. |

My first sketch had `not_before` and `not_after`, checked against the meter's clock. The operator sets that clock, and a
wrong one would lock a meter out. The certificate instead bounds the *roster's* expiry, which needs no clock. `not_before`
went too: an amendment signed after a rotation belongs to an epoch that began before it.

There is no revocation list, because the operator carries every message and would withhold it. A serial that may never
decrease gives the same for meters that see the new roster. Against an operator who has the stolen key, only expiry helps.

A deployment of format 1 gets a root of its one old key. Letting upgraded firmware accept any root from the new
deployment file would hand every installed meter to whoever writes that file. The price is that such a fleet never gets two
of three. A statement by which one root names its successor would fix that, and is not built.

## Which center key signs an outcome

Withheld outcomes are signed in every node's apply loop, so all nodes must choose the same key.

| Option | Verdict |
| --- | --- |
| The newest key in the node's files | Replicas differ during the rolling restart. |
| A switch time in the deployment file | A node that missed the copy signs with the old key for ever, and those outcomes never verify. They cannot be signed again. |
| A ledger command that activates a key | Correct, but a second mechanism: the agreement and Paillier keys must follow the roster anyway. |
| **The serial in the neighborhood's latest roster** | It is already in the log. A node without that key stops, which costs time and no answer. |

The salt of an included list is derived from the signing key, so after a rotation old lists would
have failed to verify. Outcomes do not store a serial, so the API tries each key's salt against the stored hash. That costs
one more hash of the list, and only in a deployment that has rotated.

The three keys rotate together. They share one file, so they are stolen together, and one serial is simpler than three.
Previous private keys are kept: stored epochs and old lists need them, and privacy does not depend on them.

## A program of its own

The authority linked gRPC, Pebble and the dashboard through four small things: the proposal messages in the package of
the gRPC services, a lock from Pebble's `vfs`, atomic files from the operator's `provision`, and YAML from `config`, which
loads TLS. Each moved to a leaf package, and the operator's placement data now crosses the air gap as opaque bytes. The last
move also took `crypto/tls` out of the meter. `depguard` sees only direct imports, so a test applies the same rules, read
from the linter's file, to `go list -deps`.
