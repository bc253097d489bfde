# An answer without its unjudged rows passed for success

**Found by** a review of the promises, and an independent test of repairs.

**How it showed.** A listing, a count, an export and `rewind --where --yes` left out what the expression could not judge, and exited with 0. The export was sealed as whole.
A preview's warning went only to the first command's standard error, so whoever applied it never saw one.

**Cause.** Only sums refused. The count of unjudged transactions was returned beside the plan, and was no part of it.

**Fix.** All those commands exit with 2 unless given `--skip-unjudged`, as the HTTP API already refused. The count is in the plan, so previews, saved previews and records warn of it in every interface.

**Cost.** A script that relied on rows being left out needs the flag. The count is stored only from cluster version 5.

**Test.** `TestAnAnswerThatMayBeShortSaysSo`.
