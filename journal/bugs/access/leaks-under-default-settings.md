# Leaks that the manual left to the operator

The model that compared the manual's promises with its earlier version listed these. Each has a safe default now, or the reason why it has none.

| Leak | Decision |
| --- | --- |
| A removed operator keeps all rights | [Fixed](removed-operator-keeps-rights.md). |
| The dashboard's link has the token | Fixed: the link has a random secret, which only that process exchanges for the token. `TestLoopbackAddsNoCredentialAndFailsOver` shows it. A link no longer outlives its process. |
| The service of the PostgreSQL export leaves TLS to `PGSSLMODE` | Fixed: the unit sets `verify-full`. An installation without `PGSSLMODE` must now name its CA, or choose another mode. |
| Meter lists are kept forever | No default can delete them: they are the only proof of who is in a total, nothing can recreate them, and the law that bounds them differs between utilities. |
| The file export writes the lists | It needs a token with the scope `meters`, which is no default. Its reads are audited, and only the owner can read its files. Another default would end the lists of running exports in silence. |
| `--keep-lists` skips unlisted segments, renamed backups and exports, and waits for the archive | Each of these can be the only copy of totals, and the center cannot reach most of them. |
| `meter_lists` shares the schema of the totals | It is empty without `--included`, and PostgreSQL grants it to nobody. Row security would survive a grant on all tables, but would show an entitled reader an empty table instead of an error. |
| The audit log is unsigned; the deployment directory issues any name | A key on the center nodes would not bind their root. Whoever has the CA can also issue a node's certificate, so no rule for operators' names holds against that person. |
| `operator-0` has no name | `init` cannot know one. It can now be removed like any other. |
| `--keep-tokens` revives a token that was revoked `--without-archive` | It takes two flags, and the default of each is safe. |
| An existing `phase` column publishes subtotals | Each subtotal has the privacy floor, and the authority reviews its labels before it signs. |
| A removed meter keeps its key; a home among idle meters is signed | The center cannot erase a device, and nobody but the meter may know that a home is idle. |
| Previous center keys verify until they are revoked | Every earlier total is signed with them, so only the operator can say that one was stolen. |
| Metrics have no authentication | They must name no home, which is a bug of its own. |
