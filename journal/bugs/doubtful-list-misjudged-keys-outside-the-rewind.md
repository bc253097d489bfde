# The list of doubtful transactions misjudged keys outside the rewind

One version of each transaction keeps its conditions. A range decided from that version alone whether the transaction was a good one that stays, which went wrong in two ways when its key was not one of the rewind's.

**A transaction was missing.** A bad deploy wrote an invoice, and then, under the same tag, a fee elsewhere on condition that the invoice existed. A rewind of the invoices left the fee, and `--doubtful` said that there was nothing to doubt.
The range passed over whatever the filter chose, as being either taken back or listed as kept. That holds only for a transaction that wrote in the rewind's keys. The model had the same rule, so the simulator agreed.

The range cannot tell such a transaction from one that is taken back but has its conditions in an outbox. So it now marks the premise as chosen, and the asker decides once it has all the writes.
A large repair could fill the limit of 100,000 with suspects that are then dropped, so they are sifted in batches and only the doubtful ones count. With 230,000 such suspects, a preview and its 12 doubtful transactions took 5.6 s on a crowded machine.

**A transaction was listed wrongly.** A preview with `--dependents undo` listed a transaction that it discards, if the conditions were in a left key and that key's range had none of the rewind's.
Such a page had no view, and looked for the exceptions only in its view. The answer therefore depended on the splits. It now takes them from the query.

**Tests.** `TestATransactionThatWroteOnlyOutsideTheSpansIsDoubtful` and `TestADiscardedTransactionIsNotDoubtful`. The model has the new rule, and the old one is a planted fault that the first test catches.
The simulator did not catch it in 100 s: 1,200 seeds have only 53 doubtful transactions of any kind.
