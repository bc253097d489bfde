# Drafting a fix

## The problem

A deploy computed tax wrongly on 2,680 invoices, which were then posted and paid. The invoices were born wrong, so there is nothing to revert to, and the damage had spread to postings and balances.
Following the guide to rewinds lost 1,447 payments and left 2,680 gaps in the numbers. A script of 15 lines put it right, but that had no preview, no record and no undo.
Only the application knows the correction. So the question was how its code gets those three.

## Options

| Option | Verdict |
|---|---|
| Expressions that reach other keys | It grows into a second language for what the application can already say. |
| A writable branch that the application runs against | Clients go straight to ranges, so it needs a second gateway with its own scans, rights and erasure. |
| **Run the application's transaction functions without committing, and send the nodes their reads and writes** | Chosen. `Draft.Update` takes the function that `Client.Update` does. |

## What the client has to get right

- **Reads are conditions, absent keys too.** An invoice may be posted between the draft and the fix. Its correction then read "no posting", and would leave the new posting wrong.
- **Each transaction has its own snapshot.** One snapshot for the whole draft would be simpler, but a key's chance of being overtaken grows with the age of its read, and drafting takes seconds.
- **A function sees the draft's earlier writes.** Otherwise two corrections of one balance would both start from the stored amount. Functions may run concurrently, so one is run again if another has meanwhile drafted a write to something that it read.
- **A failed read drafts nothing,** even if the function ignores the error.

## Transactions that are overtaken

Under traffic a few may be left out, and their functions must run again. Three ways were considered:

| Way | Verdict |
|---|---|
| Run the whole program again | It is right only if each function finds nothing to do the second time. `owed += 5` does not. It is still the way for a file, whose program Ebb cannot call. |
| Match the listed conflicts to transactions by their keys | My first plan, and wrong. If one transaction's keys are among another's, and only the other is left out, the first would run twice. |
| **The listing names the positions of the transactions that are left out** | Chosen. `Draft.Rest` runs just those again, and `Commit` repeats that. |

Each round is a fix of its own, so undoing the whole correction can take several commands.

## In Python and TypeScript

A `Transaction` keeps a run's reads and writes, and asks a source for the rest. `transact` gives it one that reads the present and collects conditions. A draft gives it one that reads as of a time, beneath the draft's earlier writes.

**Uploading.** A body has 24 MiB, and a draft 64 MiB. The cluster files a draft under the digest of its protobuf encoding, which these clients do not speak.

| Option | Verdict |
|---|---|
| One long body | A node would hold the whole draft several times over, and a lost connection would start it again. |
| A fix for each piece | There is no single preview, and a transaction that read an earlier piece's writes would be left out. |
| Store each piece as a draft, and join them | It needs a new request, with rights of its own, that reads stored drafts. |
| Encode protobuf in each client | The format would stand in three languages. |
| **Send the pieces twice: once to outline them, and once to store them** | Chosen. The encodings of the pieces in a row are that of the whole, so the outline only carries the state of the hash, the spans and the times. No node keeps anything, and the ranges' protocol is unchanged. It costs twice the bytes. |

**A function that is run again late.** Python's `lambda tx: correct(key, tx)` in a loop works with `transact`, but by the time of the rest, `key` is the last one. That would correct one invoice twice and miss another, in silence.
A function knows nothing before its first read, so that read must be the same in every run. The draft compares it, and refuses. It cannot see a variable that only changes an amount.

The wrong tax was repaired once from Python with a function of eight lines, on three nodes and 13,000 invoices, under six callers. Drafting 1,059 corrections in six threads took 1.5 s, and the whole repair 2.6 s. Six were overtaken, and went in a second fix. The audit found nothing wrong or lost.

## Advice

The rewind's preview used to end by offering `--dependents undo`, without saying that payments would go. Two sources for that were at hand:

| Source | Verdict |
|---|---|
| The preview's own table of tags, whose conflicts are counted by each key's last writer | Free, but it blames a good writer that only added to a balance, whose transaction would stay. |
| A preview of the offer itself, for up to three seconds | It is exact, and I landed it with a preview of the revert beside it. That was a bad mistake: with 500,000 bad invoices a rewind's dry run went from 0.5 s to 4 s, and `--no-preview --yes` from 0.15 s to 2.7-5 s. A bound on the wait does not bound the nodes' work. |
| **A preview of the offer only for a rewind of up to 10,000 writes that has not committed** | Chosen. A larger one names the prefixes that hold its transactions, and their keys' last writers as just that. |

A revert is offered as a command to try, and is never previewed inside a rewind.

## The two incidents

These ran on three nodes of two cores each, on a busy machine, with 200,000 invoices and six callers of a Python service. Each is one run. The audit after each found no wrong invoice, posting, balance or index entry, no payment or reminder lost, and no gap in the numbers.

| Incident | Repair | Time |
|---|---|---|
| 200,000 addresses blanked | One command: `ebb fix --prefix invoice/ --untagged --to T --revert --field address` | 7.6 s with its preview |
| 2,090 invoices with the wrong tax | A loop of ten lines that prints a draft, and `ebb fix --apply` | 11.6 s to draft over HTTP, one read at a time, and 2.1 s to preview and commit |

In the second, no transaction was overtaken. It helps that the correction adds to each balance instead of putting it. `ebb drill --fixes` stages both.

Using it showed three things to mend. The first five samples of the draft were all balances, so samples now come from each prefix. A draft's spans, which only outline its keys, filled the screen. And a conflict in a balance was answered with advice to cut the transaction, where `--additive` was wanted.
