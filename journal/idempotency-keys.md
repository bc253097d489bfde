# Receipts for idempotency keys

**Problem.** The Go client's retries apply once because one process numbers its tries, and the anchor's leader bars the
earlier ones ([exactly-once.md](exactly-once.md)). An HTTP caller has no such process. It sends a request to one node, loses
the answer, and sends it to another, perhaps hours later and from another machine. The first node may still be trying.

Users were told to write a key of their own under `if-absent`. That fails in three ways. A failed condition leaves no
key, so a refused withdrawal succeeds when it is resent. A rewind takes the key back, so a queue that redelivers writes the
damage again. And sweeping old keys builds on the transactions that wrote them: after one sweep, a repair took back 0 of 200.

## Where a receipt is stored

Only the last of these was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A hidden key in a reserved prefix, written by the transaction | Every write would cross ranges, and a failed condition writes nothing. Scans, diffs, plans and the feed would all have to skip the prefix. |
| A hidden key right after the anchor | It stays in one range only until a split falls between them, and every reader would still have to skip it. |
| The key's hash inside the anchor's version, like a request's id | A first try would search all of a day's versions of a hot key to learn that it is the first. A failed condition has no version. |
| A record of the range, like today's 30-second receipts | Those are all in memory and are rewritten by a split. A day at 1,000 writes a second is 86 million. |
| **A region of Pebble of its own, ordered by anchor** | Chosen. |

The key is the anchor, then 16 bytes of SHA-256 over the user and the idempotency key, then the timestamp. The value is one flag
and 16 bytes of SHA-256 over the transaction. That is 44 bytes and the anchor. A split moves nothing. A snapshot, a
backup or an erasure finds a span's receipts with the bounds that it has for the versions. No rewind can see them.

The anchor is the prefix that bloom filters hash, so the lookup for a new key, such as an invoice, reads no block.

My first layout had no timestamp in the key. Replicas collect at their own pace, so a follower could read an expired receipt,
apply a new one with the same id, and then commit its deletion. It would lose the new one without a trace.

Pebble's ingestion excises one interval, and the versions use it. So a snapshot's receipts go in one table that has its own range deletion.

## How two copies are kept apart

The check for a receipt must still be true when the transaction commits. For a group, that may be in another range.

| Option | Outcome |
|---|---|
| Derive the request's id from the key, and have the leader number the copies | It reuses the rule for retries, but the leader would remember every keyed write for 10 s, and each would wait for a log entry or an echo before it crossed ranges. |
| Check at each of the three places where the anchor's part is evaluated | A group reads only from memory, so each needs a second cache, with its own invalidation. |
| **Reserve the key in the leader's memory until the request is answered** | Chosen. The leader holds one entry for each request in progress, and looks in storage once. |

A request can be answered with "interrupted" while its prepare is still on the way. So the anchor's range refuses a prepare or a
commit whose try has lost its reservation, and the next copy waits for any lock or command in flight that has the key.

Keyed transactions still run in groups. If the anchor is locked and the home is elsewhere, the receipt is written by the resolve,
with the anchor's version. A failed condition is committed like an empty `else` branch, and so costs a log entry.

## What a resend is told

The receipt has no sums. Storing them would put the balance of one key under another, where erasing the first would not find it.
The coordinator reads them back as of the commit, as it does for a retry.

Nor does a rewind mark receipts: it is one record for each range, and does not visit the keys. The coordinator asks each range
that the transaction wrote whether those writes are in force. Asking only the anchor would be wrong, since the first key
written is often a counter that the repair leaves. A range that has had no rewind since answers from memory. Otherwise it replays
each key from the commit to its latest rewind, which is slow for a key with millions of versions in between. After an undo the write
is in force again, and a resend gets the first answer.

The digest leaves out the tag. A queue that redelivers a request after a deploy would otherwise be told that it had reused its key.

## How long

Both of those answers need the history, so a receipt lasts as long as its anchor's history does, pins included. Collection deletes it.
The horizon is paced by the monotonic clock, so a step of the wall clocks expires nothing early.

Retention may be a second, which would end the promise while a client was still resending. So a receipt also lasts an hour. A resend
that outlives the history writes nothing, and is told that it committed and that the rest cannot be read. With such a short
window, the last hour's receipts of a range stay on disk until that range is next written.

## Checks

In half of the simulator's seeds, one more client gives every transaction a key, while two others send copies at about the same
time and it resends old ones. The record has the transaction once, with the log entries of all its copies, so the existing checks see
a second application. `check/copies.go` compares each copy's answer with the first, and `rewound` with the model.
