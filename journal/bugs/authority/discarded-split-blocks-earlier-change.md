# A discarded split blocked an earlier reset or rotation of its source

- **Found by** the model that tested the fixes of the authority. Two of those fixes had caused it, and no release has it.
- **How it showed:** a split was missed, and a rotation discarded it from day 2. `roster reset --all --cancel-scheduled` was then refused with "reset both", and no exception helped. An earlier rotation needed `overlap`.
- **Cause:** two checks demanded the other side of the meters' return. That is the discarded neighborhood, which no proposal can name.
- **Fix:** both skip a discarded neighborhood. `overlap` still applies if the discarding was scheduled for after the erasure, because it then needed no exception `closure`.
- **Test:** `TestChangeCanPrecedeTheDiscardingOfASplit` in `internal/authority` failed without the fix. Both variants of the script pass.
