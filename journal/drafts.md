# One timestamp for a fix of any size

## The problem

A fix wrote its corrections as ordinary transactions, one after another. Readers saw some invoices repaired before others, a fix that was cancelled was half applied, and a live restore of over 10,000 keys was not atomic.
The target is 3 million keys, committed within 15 s on twelve nodes of two cores, under traffic. That is 360 processor-seconds in all, and the traffic needs half of them.

An earlier design wrote each transaction as a version that is born off, and switched them all on with a marker. It guarded only the keys that a transaction wrote. One that reads a tax rate and puts an invoice could so commit after the rate had changed.

## The rule

A **draft** is one transaction of the fix, run on a **snapshot** and not yet committed. It has a number, its snapshot, the keys and spans that it read, its puts and deletes, and the amounts of its adds.
That is what `pb.DraftTxn` holds. A program's `pb.Draft` is a list of them.

1. **Draft.** A transaction reads the data as of its snapshot, beneath the writes of the fix's earlier drafts. A key that it puts or deletes counts as read. So do an absent key, every key of a span that it scans or deletes, and a key on which it has any condition, `at-least` too.
2. **Merge.** Drafts that write one key are one **unit**, unless they all only add to it. A unit is accepted or rejected whole, and is one transaction to later rewinds.
3. **Stage.** Each range logs its keys' writes, in bulk. That takes no lock and no timestamp, and changes no answer. The job pins its oldest snapshot.
4. **Follow.** The coordinator reads what others have committed since, in rounds, as a repair's plan does. A **change** to a key is a write, a rewind's version, or the deletion of a span over it, even while it is absent.
   - Any change after its snapshot rejects a draft that read the key.
   - Any change but an add rejects a draft that adds to the key.
   - A rejection spreads to the draft's unit, and to every draft that read a write of that unit.
5. **Draft again.** Where the nodes can compute the fix, a rejected draft is run again on a new snapshot, after all the others. Otherwise it is listed as a conflict.
6. **Fence** the ranges that the fix writes. Those that it only reads hold their writers off, as a rewind's spared ranges do. Steps 4 and 5 run a last time. A draft that now needs a range outside these is a conflict.
7. **Decide** R in the job's record, as a rewind does. The record names the fix, and a fix whose record has committed is never applied again.
8. **Resolve.** Each fence becomes a marker. A key with accepted writes has one version at R.

So the fix equals its accepted transactions, run in order at R. Conditions live only in the coordinator, and no range stores one.

**To later rewinds** that version is a write, and not a switch. It has the tag `fix:ID`, and each unit has its own request and count. Where several units add to a key, the version lists their amounts, and each is a link of the key's chain.
The undo of a fix is then the repair of its tag from just before R, which keeps dependents. The rule of repairs does not change.

**A live restore** is a fix with one draft for each key, and it reads all of its spans. A changed key is drafted again, so the result is exact whatever is written meanwhile.
If it is told when the damage ended, a key with any change since then gets no write, and is listed. When that time is older than the range's threshold, the backups must say what changed up to the threshold. If they do not reach so far, the restore is refused.

## What goes wrong otherwise

The first key, a, starts as a put and an add, and b is absent.

| Mistake | The model's story |
|---|---|
| Only written keys are conditions, or absent ones are none | The fix reads b and puts a. Somebody adds to b. |
| A range that is only read goes on writing | The same, after the last round |
| No round inside the fences; changes count only from the first round | A repair takes back the add to a, and the fix then puts a. |
| Conditions compare values | A repair takes back the put of a, and an add brings the old number back. The fix overwrites that add. |
| An add, or a rewind, is no change | Either one changes a, and the fix puts a. |
| A span delete over an absent key is no change | Somebody deletes the span of b, and the fix revives b. `Reader.ChangedSince` does not see such a deletion. |
| A drafted add has no condition, or minds only puts | A rewind takes an amount out, and the fix takes it out again. |
| A drafted add minds other adds | Nothing is wrong, but no fix of a busy balance ever commits. |
| A draft does not see those before it | The second puts a, and loses the first's add. |
| A draft outlives one whose write it read | The first is rejected, and the second writes what it computed from the first. |
| The snapshot is not pinned | A key is deleted, the deletion is collected, and the fix sees no change. |
| Only conditions stop a second application | A transaction of nothing but adds applies twice. |
| The whole fix is one transaction | One later put holds all of it against the undo. |
| A key keeps only the sum of its adds, or belongs to the last draft that put it | An undo takes one transaction back and keeps another, and so cuts one of them. |
| A restore forgets the keys that need no write | One is written meanwhile, and differs from the backup. |
| A restore asks only the ranges what came after the damage | A good deletion has been collected, and the restore revives the key. |

## Where the writes wait

| Form | A key costs | The fence | Verdict |
|---|---|---|---|
| One large transaction | About 20 µs | Lasts while all is copied: 60 processor-seconds | No |
| A version that is born off, and repeats the present value | A transaction: 20 µs a key in batches within a range, and 85 to 200 µs for one that also adds to a balance | A rewind's. Drafting again inside it needs writes that pass it. | No |
| Staged in the range's memory, as exceptions are | 216 MB a node for 3 million | A rewind's | No: it passes `--memory` |
| Staged among the key's versions, under a timestamp that no read reaches | About 20 µs, whatever the transaction's shape | A rewind's, and one more read and stage | No: settling costs twice as much, and every walk must skip them |
| **Staged in a region of their own** | The same | The same | Chosen |

The costs of transactions are those of saturated nodes, over all replicas: at `8a50ef5f`, but for the 85 µs of [grouped payments](groups.md). Staging is estimated as the cheapest of them, a batch of blind puts.
So 3 million transactions across ranges take 255 to 600 processor-seconds as born-off versions, which does not fit, and about 60 when staged.
A repair's fence stands for 16 to 39 ms on twelve nodes. I estimate twice that for a fix which drafts again.

Commit `e69c3140` has `BenchmarkDraftForms`, which measures the engine alone. It has one node's share: 750,000 keys with three versions of 256 bytes, and 600 MiB. These are the ranges of three runs on a crowded machine, with flushes and compactions.

| For each key | Born off | Among the versions | Own region |
|---|---|---|---|
| Staging, µs of processor time | 4.9-8.3 | 1.5-2.9 | 2.4-3.1 |
| Settling, µs | 3.5-5.0 | 10.7-12.8 | 3.7-5.6 |
| Bytes written to tables by both | 429 | 706-916 | 291 |
| A scanned row before settling, µs | 2.1-2.4 | 3.1-3.4 | 2.7-3.2 |
| A cold get before settling, µs | 34-36 | 21-31 | 27-29 |

The engine does not decide it: each form stages a node's share in under 7 s of one core. The transaction path does. Born-off versions also show. Each gives its key a new timestamp, which fails others' conditions and wakes watchers, and a cancelled fix leaves 3 million of them.

| New code, estimated | Born off | Own region |
|---|---|---|
| `kv/replica` and `kv/txn` | 300: a kind of write in both commit paths and in locks, and writes through a fence | 120: a piece with writes, and its expiry |
| `storage` | 450: the flag in chains, the index, feeds, backups and collection | 700: a second iterator, settling, snapshots, erasure, and links that share a timestamp |
| The coordinator | 400 | 400 |

## What was built

The rule stands. These are the places where the code is simpler than the design, or had to be otherwise.

| Design | Built | Why |
|---|---|---|
| Each fence becomes a marker, and readers consult it | An iterator that wraps Pebble's shows a committed fix's staged versions as stored (`mvcc/overlay.go`) | Scans, chains, feeds, backups, snapshots and collection all read through that iterator, so none of them learns of fixes. A marker needed a case in each. |
| A staged record for each key, unit and round | One for each key, which a later round overwrites. The range's record of the fix refuses earlier rounds. | A read is one seek, and nobody adds amounts up. The price is that a balance's whole list of links is staged again when its number changes. |
| The job comes first in a staged key | The user's key does | A split then moves nothing, and a snapshot or a purge takes a span. |
| The coordinator holds the drafts | It holds nothing for a key that is decided alone, or with its page. That is planned again from its history when it changes. | Three million cost no memory. Only transactions that cross pages meet at the coordinator. |
| A rejected draft is run again | A group of transactions is planned again, and can only shrink | So the rounds converge, and the fences' spans are known beforehand. |
| A unit is rejected whole | A drafted transaction that depends on no rejected one is accepted, though a later one puts the same key | That is a shorter draft, which the model covers. |
| The record stops a second application | It does. But two jobs can commit one draft, so a balance's version also lists the drafted transactions that it has applied. | Receipts expire in an hour. These marks last as long as the snapshot can be read. |

A fix is a rewind's job, and goes through its coordinator: `cluster/rewind/fix_job.go` puts `fix.Staging` where a repair has its plan. A takeover starts staging again, under a new plan's id.
The last round reads inside the fences, so its pages pass their own fence, as do its pieces. The commit paths in `kv/txn` lost their special cases for a fix's tag.

A revert still takes an add back by adding its opposite. Switching it off would make a fix a rewind too, with a marker and a chain to replay, so the guard against taking it back twice stays.

### Measured

[The record](figures-and-targets.md#fixing-a-field) has the runs. Three million keys took 10 to 20 s, where separate transactions took 21 to 32. Transactions across ranges went from 18,000 a second to 47,000.
Less what the traffic takes, a commit cost 110 processor-seconds in both of the last runs, reading included, and settling 80 to 120 more. So the 60 that I estimated was about right for staging, but I had left settling out.
The two runs differed only in how the nodes' budget paced the same work: the quick one raised others' p99 five to nine times, and the slow one doubled it.

## The model

`test/models/drafts` tries every script of a few transactions, each of which reads, puts or adds to one or two keys. Others put, add, delete spans, repair, rewind, undo and collect, before the fix and after it.
The judge runs the accepted transactions afresh at R. It also checks which writes are on beneath each put and add, that none is left out needlessly, and that no repair or undo cuts one.

| Keys, transactions, others' commits | States, listing conflicts; drafting again |
|---|---|
| 2, 2, 2 (the default test) | 381,627; 390,607 |
| 2, 2, 4 | 94 million; 104 million |
| 2, 3, 2 | 4.6 million; 4.7 million |
| 3, 2, 2 | 6.1 million; 6.4 million |
| 3, 3, 1 | 8.6 million; 8.6 million |
| A restore of 3 keys, with 5 commits: exact; keeping later writes | 117 million; 116 million |

It leaves out lapsing fences and takeovers, which are a rewind's, and the records' rounds. Its transactions always name the same keys. No sum overflows in it.
For that, the coordinator must reject the drafts that add to a key once its number and the sum of their amounts' sizes could pass 64 bits. A last-resort recovery can lose staged records, so it must void the attempt.

## Wrong guesses

- I began by giving each key one version with the sum of its adds. Then no single transaction can be undone. Merging all that share a balance makes a ledger one unit.
- Listing conflicts looked enough. But at 4,000 edits a second, 20 s leave about 80,000 invoices unrepaired, which is worse than a fix in separate transactions. Hence a snapshot for each draft.
- The model first missed the draft that outlives one whose write it read. Its amounts did not depend on what was read.
- I took a staged version for one that collection could ignore. It cannot be deleted, and settling stores it [behind a pass](bugs/collection-revived-a-settled-fix.md).
- The model's first long run failed, for the undo of a plain rewind that had cut a transaction. That may cut, so the judge was wrong.

## The finer rules, at `8fa4fda2`

The coordinator then lists the keys that have changed meanwhile, and has those planned and staged again. It repeats that until a round is short, and a last time inside the fence. So no writer can keep a fix from committing.
Only the stretches of keys that the fix concerns are fenced. The staged versions outlast a failed attempt, but a coordinator that takes over starts again.

A draft is stored in the meta range for a day, and its coordinator stages it. Any change to a key that a transaction read leaves it out, with all that build on it.
Each version names the drafted transactions that made it, so a later fix finds any that have been applied.
