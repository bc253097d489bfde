# Offering the choices of a repair

A filtered rewind can now take back nothing, correctly: one invoice counter ties every transaction to the next. So the preview's job changed from
counting keys to saying what to try next. Package `view` works out the other plans once; the command prints each as a command line, and the console as a link.

**Which prefixes to offer for `--leave`.** The account counts each transaction that stays under one prefix that holds it. Offering all of them is
harmful, since `invoice/` is nearly always among them, and leaving it repairs the balances and keeps the wrong invoices. Our first rule, any prefix that holds
half of the chosen transactions, offered exactly that in the guide's own sixth step, where all that is left is paid invoices. Now a prefix is offered
only if over a third of the transactions are tied up (at a half, a live ledger's outbox was missed, since drawing each number was a transaction too), and it holds more than half as many as the worst. Under `undo` more must be discarded than chosen: a payment for each
invoice is not, and a counter is. It is still a guess about meaning, so the sentence starts with "If".

That rule still offered balances that are kept by put, and every prefix written outside the spans. Leaving those keeps the wrong amounts for good. A prefix in which
a number has fallen is now never offered, so the summary follows the numbers of conflicts too. Keys outside the spans have no summary, and a committed rewind's record has none,
so there the advice is a preview that has one. Balances that never fell since the damage began, or that are not plain numbers, can still be offered.

**Ticking a conflict** used to rewind the key, unfiltered, to the first rewind's time, which lost a good write between that time and the key's damage.

| Option | Why not |
|---|---|
| Rewind each key to just before its own damage | A rewind has one time, so it would take one for each key, and each would cut a transaction. |
| Grow the spans until they hold whole transactions | One shared balance joins them all. |
| **The same filter again on the ticked keys, with `undo`** | Chosen. It gives what the row shows, and is refused if that would cut a transaction. |

For a transaction of several keys, the list of transactions has a link that narrows the time to its one microsecond. Neither needed anything new in the nodes.

**Back.** The browser refilled the form with the plan that was sent next, above the preview and the Confirm button of the earlier one. Turning autofill off is
a request that browsers may ignore. So Confirm also spells out its plan, and the script compares the form with what the node sent at the moment of sending.

**Picks between tabs** stay in the address, not in session storage, so that a link still says all that a page shows. One list names them, and every link and form carries it.

**A chart that starts in the middle of the damage** now counts each tag's earlier writes. That can be a day of writes against the chart's hour, so it gets
2 s, and says so if it did not finish.

**The earliest readable time** was refused when typed back, because the window had moved. The time offered is now a minute inside it, or halfway for a short window.

**The tag that appeared last** pointed at `v2/pay` on a live ledger whose damage was `v2/issue`: once tags name operations, a deploy's first payment follows its first
invoice. Tags that share their name up to a slash are now offered together.
