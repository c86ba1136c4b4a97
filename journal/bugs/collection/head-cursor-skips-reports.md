# A late answer made the fog skip a head's reports

**Found by** a prototype that relies on heads alone, which left 6 live meters out of one total. The released fog mostly hides the bug, because it also asks each missing meter directly.

**Cause.** `updateHead` computed `max(cursor, answer.Cursor) + count`. An answer after its timeout and the answer to the retry carry the same bundle, and both advanced the cursor.

**Fix.** The cursor is `max(cursor, answer.Cursor + count)`, so a repeated bundle changes nothing.

**Tests.** The script "a late answer and the answer to its retry advance the cursor only once" in `internal/fog/collection/testdata/heads.txt` fails without the fix.
The lying head of another script always stated cursor 0, and so now gets 20 requests instead of 28 to 35. It now states the requested cursor, which keeps that bound, and a new script has the old liar.

A second reader checked the change of the lying head in `heads.txt`. The old script keeps its bound, with a liar that now advances its cursor, and the old liar has a script with a lower bound. Both are as strict.
