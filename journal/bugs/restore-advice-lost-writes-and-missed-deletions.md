# The restore that a search of backups printed lost writes, and missed deletions

**Found by** an independent trial by a billing engineer.

**How it showed.** A script deleted 100 invoices in two transactions, and another tenant paid between them. The printed restore, said to keep what had been written since, reopened that invoice. After 150 transactions of deletions, it brought back only the last 100. Both exited with 0.

**Cause.** The advice was built from the chart's list of the 100 largest deletions, as if that were whole, and dropped those of one key or over a minute away. When they named over 20 keys it printed the searched spans instead, and skipped the count of others' writes. That count was itself a difference of two figures, one of them from the same short list.

**Fix.** Two searches answer the two questions exactly. One lists all of a writer's deletions or refuses, and is widened until the writer pauses for a minute on both sides. The other counts the versions in some spans that the chosen transactions did not write. Every printed restore goes through that count: first an outline of the keys, then the keys themselves, then a restore for each deletion. If each of those would lose a write, the sentence says how many.

While the history is still in the window, the printed rewind names the transactions. It used to choose their tag.

Halving the time until each chart had under 100 deletions would have needed no new request, but it reads the same files again for each hundred.

**Cost.** The advice reads the backups of the script's time two or three times more. Until cluster version 7 it offers only the largest deletion, and warns of that.

**Tests.** `TestPrintedRestoreBringsBackAllOfAScriptAndNothingElse`.
