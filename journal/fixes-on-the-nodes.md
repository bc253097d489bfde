# Running a fix on the nodes

The planning is as described here. The commit in separate transactions has been replaced by [one timestamp](drafts.md).

## The problem

A script blanks one field of three million invoices, and every invoice is then edited again. A rewind keeps all of that damage, since later writes rest on it.
[The rule for reverting fields](reverting-fields.md) says what each invoice should hold. A client that applied it took 32 to 35 s for 300,000 invoices, so about six minutes for three million, and it stopped when the client did.

The target is a preview in 5 s and a commit in 15 s, on twelve nodes of two cores, with other requests' p99 within twice the calm's.

## The roofline

An invoice has about 300 bytes and three versions. These are processor times from profiles of three nodes on a crowded machine.

| For each invoice | µs | For three million, on 24 cores |
|---|---|---|
| Read its versions in key order | 2 | |
| Parse and compare them, and edit one | 5, later 3 | |
| **A preview** | 6 to 10 | 0.8 to 1.3 s |
| Check its version at the leader | 4 | |
| Log, apply and flush it on three replicas | 20 | |
| **A commit, which reads it again** | 35 to 41 | 4.4 to 5.1 s |
| **A commit by two-phase commit, one invoice at a time** | 490 | 61 s |

The network carries 2 GB in all, which is nothing. So the target allows three times the floor, but only if nothing goes through one node and unrelated writes share log entries.
One coordinator that merely handled each invoice for 10 µs would take 30 s.

## The options

| Design | For | Against | |
|---|---|---|---|
| A client reads and writes | No new request | Six minutes, and it dies with its client | Measured before |
| The rewind's planner, with a graph on one node | It exists | It never sees values, and needs 100 bytes for each transaction that is built on, which here is all of them | Reasoned |
| Nodes take slices of time, and gather each transaction from all ranges | One mechanism, with no coordinator | Values cross the network twice. Damage in random order makes each slice read every block, about 13 times the work | Reasoned |
| **Each range's leader takes its own keys, and only transactions that cross pages go to the coordinator** | Reads in key order, and values stay on the node | Scattered transactions do meet at one node, without their values | Built |

A version records how many writes its transaction made. So a page that has them all can decide that transaction by itself. With `--field`, each key is decided alone, and nothing reaches the coordinator but counts.

**A plan is not stored.** Three million values would be a gigabyte to replicate, and stale within seconds: at 1,200 edits a second, a batch of 256 that was planned 20 s ago has a changed key nine times in ten.
So the commit plans again, a page at a time. That costs a quarter of its processor time. The preview's timestamp only bounds what is chosen.

**Progress is not stored either.** Every group puts some key, and that version has the fix's tag. A node that meets it reads the key as of just before, gets the same group, and counts it as done.
So a coordinator that takes over starts again, and a request whose answer was lost is simply repeated. I first planned a checkpoint for each range, which would have needed this rule anyway.

**A draft is stored,** in the meta range, since nothing else could give it again. Its coordinator commits it alone, which suits 64 MiB. One of its transactions may only add, so each has an idempotency key.

**A fix is a rewind's job with another source.** That gave it ids, tickets, tokens, rights, listings, saved previews and takeovers without new code. Its undo is a filtered rewind of its tag.

## What the guards missed

A version condition on each document was the design. It was not enough.

| Between the read and the commit | Without more | Now |
|---|---|---|
| A good writer puts the balance that a bad transaction added to | The amount is subtracted from the new balance | A condition that nothing but adds has happened to the key |
| A rewind of that balance alone | It is subtracted twice | The same |
| A span delete passes over a key that is to be revived | It leaves no version, so the key comes back beneath it | The same condition also reads the records of span deletes |
| The fix is cancelled and undone while a node is paused | That node wakes and writes | Each write expires 20 s after the coordinator last found the job its own, and the job does not end before then if a request went unanswered |

Requiring the balance's version would have been simpler, but a balance that takes a hundred adds a second would never pass.

Further testing found three more, all in what a second repair does:

- Two reverts of different fields each reversed the same add, since neither wrote the other's document. A fix that names fields now reverses no add.
- A computed field was computed again over a rewind that had repaired the row since the preview.
- A drafted transaction that had read before an earlier one of its draft overwrote a write in between.

The simulator's model found no wrong value in 400 storms, but two wrong counts. A preview counted a put as a deletion when a transaction that stayed had been assumed to go. Two fixes of one draft each counted the same commits.

## Measured

`go test -tags integration ./cmd/ebb -run '^$' -bench Fix -benchtime 1x` starts twelve nodes with `GOMAXPROCS=2` on one machine of 32 cores and one disk. Other clients send 6,000 requests a second. Each row has three runs.
The calm still has compactions from the loading, and its p99s are 1.8 to 4.7 ms for a get and 3.5 to 14 ms for an update.

| Three million invoices | Preview, s | Commit, s | A get's p99 in the commit, ms | An update's |
|---|---|---|---|---|
| `--field`, in batches of 256 that give way to traffic (`28060a21`) | 2.9–3.5 | 21–32 | 4.8–12 | 8.5–26 |
| The same damage, reverted in whole transactions of 200 | 2.6–3.1 | 22–25 | 5.2–9.9 | 10–20 |
| `--field`, in batches of 64, with the quicker parsing (`0da9b16d`, changed) | 2.1–3.1 | 15–29 | 4.9–15 | 10–54 |
| `--field`, in batches of 256 that do not give way (likewise) | 2.3–2.6 | 5.4–7.3 | 14–129 | 67–222 |

The preview meets its time. **The commit meets either its time or nearly the p99, and not both.** Unpaced it runs at the roofline, and others wait 5 to 44 times as long. So its batches give way, as an import's do, and it takes as long as the nodes' budget says.
I had guessed that smaller batches would ease the p99. They changed nothing. During the three seconds of a preview, a get's p99 is two to four times the calm's, since previews always get a quarter of the cores.

Parsing a version by comparing it with the one before took the rule from 4.5–5.3 µs a key to 2.9–3.2 µs, by itself.

In `Fix/across`, each bad transaction has one invoice and adds to a balance in another range.

| Its small transactions | Invoices | Commit, s | A get's p99, ms | An update's |
|---|---|---|---|---|
| Count as traffic, 16 at a time for each request (one run, on a busy host) | 200,000 | 17 | 59 | 96 |
| The same, 3 at a time | 80,000 | 8.2–14 | 6.0–9.1 | 10–17 |
| **Give way as batches do, 16 at a time** | 80,000 | 4.3–4.6 | 9.0–10 | 15–20 |

That is 18,000 a second, so three million would take nearly three minutes. The preview of 80,000 takes 0.5 s, and raises a get's p99 four to seven times.
