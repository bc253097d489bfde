# The field's words, each with one meaning

**Problem.** A review of 0.5.0 found a private language: 24 words in place of the usual terms, seven types called `window`, and four meanings of "doubt". The first answer was a table in the manual, which left every reader to translate.

**Method.** Each word was one commit. Identifiers were changed by their declarations, as the type checker resolves them, and a second pass checked that every identifier still resolved to the same one. Comments and messages were changed by pattern, and then read.
The totals of `seeds -n 40 -seed 1` were the same before and after. No field number, flag, metric or stored name changed. [The index](README.md) has the table from old to new.

## Where the usual term would not do

| Word | Usual term | Chosen | Why |
|---|---|---|---|
| Recall | Recovery protocol | Resync | A recovery here brings back ranges that have lost their majority. |
| Token | Clean-shutdown record | Restart token | A crash leaves one too, through the run record. |
| Index | Change log | `ChangeIndex` | It is derived from the versions and can be dropped, which a log cannot. The replica's `ChangeLog` is what keeps it. |
| Group | Batch | Group | It is group commit, and a batch is already the engine's. Its three other private meanings went. |

## What stays

| Words | Why |
|---|---|
| Timekeeper, settle, collection, span delete, window as retained history, `Doubt` and `Doubts` in the client | Users and their programs rely on them. |
| Window in `fair`, `credit` and `feed` | The first two are flow control, for which it is the usual word. The third is `WindowBytes` in the client. |
| Home, echo, stripe, beat, premises, mend, the store's `index`, and "doubt" in `route`, `query` and `repair` | Not done. Each runs through files that other changes had open. Their terms would be primary, ping ack, shard, batching interval, preconditions and migration. |
| Turn, try, date, receipt, room, hold | Not done. Each is also plain English in hundreds of comments, so every use must be read. |

## What went wrong

- A pattern took "does not recall who wrote" for the protocol, and made "groups the others" into "components the others". Only reading finds those.
- The check's new `interval` met a constant of that name. The compiler showed that, but would not have shown a local name that captured another, which is what the second pass is for.
- "Home" was renamed and taken back, since a change to the same lines was under way. It has two meanings: the range that decides, and in `replica/across.go` the anchor's range, which need not be the same.
- The planted faults match source text, and four no longer applied. Their own test found them.

## Repetition

A search of the product for five or more lines of the same shape, without imports, found 326 pairs. Twenty had any branches. Two of those were the same logic. Solving a plan or dropping it is now written once. The nine-line loop over a stream of pages is still in `check` and `lowered`: I moved it to `inorder`, which simulated code may not import.
The rest are checks of errors, tables, and the decoders that are written out for speed. No function of the product is unreachable, by `deadcode`.
