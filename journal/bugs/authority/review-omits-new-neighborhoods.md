# The review named only three new neighborhoods

- **Found by** the model that tested rosters.
- **How it showed:** five were signed after a review that showed three.
- **Cause:** every note was cut to a sample.
- **Fix:** the notes that need an inspection of each neighborhood name all: new ones, new labels, reactive energy and a change that is brought forward.
- **Cost:** those lines can be long.
- **Test:** `TestSummaryNamesEveryNewNeighborhood` in `internal/authority`.
