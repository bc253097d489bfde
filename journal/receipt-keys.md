# Finding a caller's idempotency key whatever the transaction writes

**Problem.** A receipt lay under the transaction's first written key ([idempotency-keys](idempotency-keys.md)). A handler that draws an invoice number, commits, crashes and is given
the message again draws another number. Its second transaction went to another place, found nothing, and billed the message twice. That is the usual way to write a handler.

## Where the receipt lies

| Option | Outcome |
|---|---|
| Commit as before, and record a pointer under the key's hash afterwards | A model let two copies commit. |
| Record the pointer first | A sender that dies between the two leaves a key that is used and never ran. Mending that needs a way to abort at the first place, and so three log entries in series. The pointer would also quote a user's key outside the span that an erasure takes. |
| A hidden row, put if absent | A rewind takes it back, and a failed condition does not write it. |
| **The anchor is a hash of the key, and is named like a written key without being one** | Chosen. Reservations, receipts, traces, backups and collection work as they did. |

The hash leaves the user out, since the receipt's id has that. It lies under one prefix that sorts after all text. A bare hash would not spread the load, as I first thought it would:
real keys share a few prefixes, so nearly every hash falls into the first range or the last.

Groups still work. The receipt key is locked like any other key when the group's home is at a busy balance, and the resolve leaves the receipt.

Two things had assumed that receipts lie among versions. A range of nothing but receipts could never split. And an erasure without an end would have taken every receipt and then refused every key.
At first such an erasure was refused. That [did nothing for the clusters that had made one](bugs/open-ended-erasure-hid-idempotency-keys.md), so erasures now spare the receipt keys.

## The switch

Receipts from before the upgrade last a day, or as long as a pin. Go programs of 0.5.0 go on sending to the first written key for good.

| Option | Outcome |
|---|---|
| Clients go to the hash, whose leader asks the old place for a day | It needs a new request, the time of the upgrade in the settings and in backups, and still a way to forward the older programs. Otherwise a message that a new program has handled is billed again by an old one, during the very deploy that replaces it. |
| **Everyone goes to the old place, which looks there and forwards** | Chosen. The lookup is local and hits a bloom filter, so it can stay for good, and no client knows of the change. It costs a hop between nodes, and no log entry. |

My first version forwarded whenever the leader had heard of cluster version 6. But nodes hear of it one by one. A leader that has heard forwards one copy, a successor that has not runs the next copy
itself, and both commit. Asking the meta range before each write would have closed that, at the price of a round trip during the whole upgrade. Instead each range logs once that it forwards, before it first does.

A forwarded try keeps its number and its date, and is sent only once. The router would have renumbered it and retried, and two tries with one number both pass the check of the reservation.

The benchmark found what the checkers could not: a first call could stall for 9 s. A node refuses a try that is delivered twice, by its sender and serial number. It took the sender from the transaction,
and the number was the forwarding node's, so the client's own earlier tries seemed to be copies. No answer was wrong, since the client retried until the numbers had passed its own.

The example ledgers had relied on the old rule, and used one key for drawing a number and for issuing the invoice. Such programs now get `key_reused`, so the changelog has them changed first.

## Keys from before the switch

A key that was first used below version 6 is found only beside the same first written key. That was listed as a wrong answer, and looked as if a migration could end it, since old receipts last only a day.

It is the rule that the manual of 0.5.0 gave for those very calls: a key "counts for one user and one first written key ... So keep the order of the writes, and do not generate that key afresh for each try".
And programs relied on it. That release's example ledgers drew a number under a request's key, and then issued the invoice under the same key.

| Option | Outcome |
|---|---|
| Copy the old receipts to their receipt keys | A receipt has a hash of the user and the key, so the receipt key would have to be made from that. The receipts of callers' keys, those of automatic keys and the traces all look alike, so all would be copied, and every keyed write would have to wait until that was done. |
| For a day, ask every range before a key's first use | Receipts are ordered by anchor, so that is a scan of every range, or an index to build, for each new key. One range that is down stops all keyed writes. |
| **Keep the old rule for old keys** | Chosen. |

Cost did not decide it. **Either way of finding the receipt gives a wrong answer of its own.** A handler of 0.5.0 draws a number under the key and crashes. After the upgrade, the message comes again, and its
invoice meets the draw's receipt. It gets `key_reused`, which tells the handler that the message has been billed, and it never is. A receipt has only a digest, so nothing tells that draw from an earlier
invoice with another number. One of the two programs must be wrong, and the one that followed its manual should not be. A first try without writes left no receipt at all.

`TestKeyFromBeforeVersion6KeepsItsRule` has that handler.

Looking at this did find a real gap. A transaction function with a key is refused until its client hears of version 6, and is sent at once after that. The leader may not have heard yet, and then stored the
receipt in the old place, where the function's next run, with another number, would not look. Such a leader now refuses, until it has heard, the two kinds of transaction that only version 6 has:
one that forgets a failure, and one without writes.

## Marking the clients' own keys

A field in the request would have reached nodes of 0.5.0, which copy unknown fields into their logs and then refuse the entry. A header would have been lost when a program resends with the key from an error.
So the mark is the key's prefix, `ebb-auto:`, which needs no version.

## Cost

`BenchmarkIdempotencyKey` in `client`, on three nodes of one idle machine of 32 cores, in turn with 0.5.0 (`8a50ef5f`). Each cell has the three runs' range, with a caller's own key.

| | 0.5.0 | `7d1fa329` |
|---|---|---|
| A put from one caller, median in ms | 1.2 to 1.4 | 3.0 to 3.6 |
| Puts a second from 256 callers | 23,600 to 24,800 | 11,300 to 13,500 |
| An invoice that adds to one busy balance in another range, from one caller, median in ms | 2.6 to 2.9 | 3.6 to 3.9 |
| Such invoices a second from 256 callers | 13,500 to 16,300 | 11,900 to 12,400 |

With an automatic key, or none, the two builds' ranges overlap, but for a lone put without a key: 1.0 to 1.2 ms against 1.25 to 1.34. An earlier set of three runs had 1.00 to 1.04 against 0.97 to 1.06, so I take that for noise.

So a write within one range pays the whole price of a second, and one that crossed ranges anyway pays about a fifth. Sending straight to the receipt key would save the hop, but not the lock.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- A key has up to 255 bytes, and counts for one user. It is ignored if that user may write nothing.

- The sums and reads of a repeated answer come from history. If that has gone, the error is `too_old` with the outcome `applied`. If one of its keys has been erased, it is `erased` with that outcome. The outcome is `unknown` if a purge or a restore may have dropped the receipt with that key.

The key's receipt commits with the transaction, and no rewind touches it. It is kept in a range that the key's hash chooses, so the transaction takes one more range than its own keys do.
It takes 62 bytes on each replica. Each written key also gets a trace, of 44 bytes and that key's length.

A key that starts with `ebb-auto:` avoids the further range. Use that only for a random key that serves the copies of one request, as the clients do. It counts only beside the same first
written key, and is ignored if the transaction has no writes. It is cheapest as `ebb-auto:at:TIME:ID`, where TIME is the latest `Ebb-Time` when the key was made. A TIME that has not come is refused as `future`.
