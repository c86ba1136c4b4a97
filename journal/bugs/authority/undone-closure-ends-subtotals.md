# Undoing a merge ended subtotals and reactive energy

- **Found by** the model that tested rosters.
- **How it showed:** the reopened neighborhood had neither, and nothing said so.
- **Cause:** the planner and the review compared with the closure, which has neither.
- **Fix:** both compare with the last open roster. That alone gave only a warning, because the returning meters counted as newcomers for the rule `groups`. A meter whose move is undone before it takes effect now keeps its standing for that proposal: it has never left its home or its peers.
- **Cost:** none.
- **Test:** `TestUndoneMergeKeepsSubtotalsAndReactiveEnergy` in `internal/authority`.
