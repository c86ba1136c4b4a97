# `verify` accepts two files with the same rows

**Found by** the model that tested clients. `fogsum verify all.csv copy.csv` exits 0.

**Tried.** Refusing a signed row that an earlier file has. That broke `TestKeyRotation`, which verifies an export from before a rotation together with one from after it, as users may.

**Result.** The change was undone. Each file is verified and reported alone, so nothing is counted twice, and the manual now says that a row may not repeat within its file.
