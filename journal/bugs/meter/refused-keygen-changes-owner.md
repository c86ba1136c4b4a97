# A refused `meter keygen` by root made the state unreadable

**Found by** the model that tested files. The next start failed with "permission denied".

**Cause.** Each open replaces the file, and the new one belonged to the caller.

**Fix.** Under root the new file gets the owner of the old one. That covers `run` and `retire` too.

**Cost.** None.

**Test.** `TestOpeningAsRootKeepsTheOwner` in `meter`.
