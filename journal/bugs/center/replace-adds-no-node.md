# `node replace` of a center node succeeded without adding one

- **Found by** the model that tested the operator's tools.
- **How it showed:** with the address of another running node, it exited 0. The printed `node drain` then left two voters, without a warning.
- **Cause:** any member at that address was taken for a repetition of the command.
- **Fix:** the command refuses a voter's address, and `drain` warns when fewer than three nodes remain. It does not refuse that, because draining a dead node, or shrinking to one, must pass through two.
- **Cost:** a repetition after the new node has got its vote now fails, and names that node.
- **Test:** `TestNewCenterNodeCannotTakeTheAddressOfAVoter` in `internal/operator/admin`.
