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

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

`rewind` and `undo` show a preview and ask before they change anything. Without a terminal they need `--yes`. History stays pinned while the prompt waits.
Writes go on meanwhile, so the command counts the changed keys again after the commit.
`--no-preview` skips both counts. You then learn only after the commit that a span, tag or user matched nothing.

If a preview needs a range that is down, it ends after 20 s, or `--timeout` if that is longer, and names the range.

The preview of a plain rewind warns of transactions that also wrote outside the spans, since it would cut them.

A preview by tag warns if the tag also wrote before T. It also spends up to 2 s looking for older damage: keys that still held such a write where the kept history begins. It says so if it did not finish.
Some keys cannot be judged, and it counts those as unchecked. They are the keys that held a sum or a restored value at that point, whose writers are no longer known, and rewound keys with over 16,384 writes in the window.
A deletion from before the kept history leaves no trace at all.

- You confirmed a plain rewind at the prompt, and by its commit it would discard over twice the writes that you were shown. It may discard 100 more if the preview warned that a tag is still writing.: Freeze the keys, and preview it again. `--yes` sets no such bound.

One more refusal can occur when the damage is older than the window. Suppose that you pinned only `invoice/` and `account/`, and that you leave `counter/`, whose history has gone.
Ebb can then account for a transaction's write to the counter only while that write is still in force, and never for a span delete there. Otherwise it cannot check that the transaction wrote nowhere else, so it refuses.
The preview prints a command that leaves every key that is not pinned. Run it only if everything else that those transactions wrote may stay. It needs `history` over those keys, so you may have to ask an administrator.
With `--dependents cut`, such a transaction is counted and listed both as cut and as unchecked.

- Writes to one key that a filtered rewind or an undo must judge one by one. Later good writes count only if they are deletions, if the key's numbers near 2^61, for `--doubtful` if they had conditions, and for `--dependents undo` if they are puts, or if it discards over 65,000 transactions or a long series of them.: 2.5 million on a node of 512 MiB, rising to 20 million at 3.4 GiB

That command has an `--until` of the first rewind's commit, so it spares later writes under the same tag.

- `--taken-back`: The transactions after T that are undone, discarded or cut, in the same form. An undo, and a rewind of over 100,000 listed keys, have no such list.

Its record is kept for ever. If attempts failed or were held up, the record gives the reasons for the first and for the latest 11.
