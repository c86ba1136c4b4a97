# A rating in another letter case never applied if it preceded its feeder

- **Found by** the model that tested the clients.
- **Symptom.** `FEEDER-2` was rated in advance, and a neighborhood then moved to `feeder-2`, which stayed `unrated` while it was overloaded. Applying the file again asked nothing and changed nothing.
- **Cause.** A new feeder's spelling was compared only with those of sites, and a file's exact match with a record that no neighborhood used won over the used one.
- **Fix.** The ledger gives such a record the spelling of the first site that differs only in case, whichever command creates that site, and at the finalization. A file prefers a used feeder, and asks about an unused one each time.
- **Cost.** At cluster version 6, a change of sites reads every neighborhood's entries once more. A script that applies a planned feeder's rating again needs `--yes`.
- **Test.** `TestRatingOfAPlannedFeederAppliesInAnotherLetterCase` in `internal/center/ledger`; `TestMoveCreatesNoSecondSpellingOfAFeeder` and `TestRatingsPlanNamesWhatItReplaces` in `internal/operator/admin`.
