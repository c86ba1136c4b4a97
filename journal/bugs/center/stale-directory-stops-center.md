# `node replace` in an outdated deployment directory stopped the center

- **Found by** the model that tested the operator's tools.
- **How it showed:** the command exited 0 with "Registered center-3", the number of a running voter, and the center lost its quorum.
- **Cause:** the command took the directory's next number, and `AddMember` took an existing number for a change of address.
- **Fix:** the center refuses a member's number at another address. The command first checks that the directory has every member, so it issues no second certificate.
- **Cost:** none. No command changed an address on purpose.
- **Test:** `TestUnsafeMembershipChangesAreRefused` in `internal/center/consensus`, and `TestOutdatedDirectoryIsRefused` in `internal/operator/admin`.
