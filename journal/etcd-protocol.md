# etcd's protocol over transactions that return nothing

What it says of versions, counts and resends is superseded by [etcd-versions.md](etcd-versions.md).

## The problem

An etcd transaction returns reads, previous values and the number of keys deleted, and each operation sees the ones
before it. An Ebb transaction returns a timestamp and one bit. Returning rows from the commit would have put scans in the
store's loop and answers in the records that make a retry apply once.

So the layer lists what it will read in `Txn.reads`, commits, and reads as of the moment just before the commit. It
takes the branch's earlier writes out of the spans that it reads, and adds its earlier puts to the answer. A previous value
and a count of deleted keys are the same read. The price is a second round, and a failure that etcd does not have: the
write is in, and the reads fail. That has its own message, with the revision.

One case did not fit. In etcd a read at a compacted revision fails the transaction before it writes, but only in the
branch taken. Reads of the past do not depend on the commit, so they run first, and a branch whose read failed is sent
empty. If it is taken, the error is returned and nothing was written.

## Asking etcd

Seeded random requests go to both systems, in each one's own revisions. At the 115th request the test found a rule that I
had read in etcd's source and still got wrong: a delete that removes nothing does not advance the revision in a
transaction's inner headers. Six deliberate faults, such as reading the past one microsecond early, show that the
comparison notices.

## A code for "outcome unknown"

The npm client sends any call again after `Unavailable`, `DeadlineExceeded`, `Unknown`, `Internal`, `Aborted`,
`Cancelled` and `ResourceExhausted`, which is every code that fits. Of those left, `FailedPrecondition` reads as "nothing
happened". `DataLoss` alarms people, but a program can tell it apart by the code alone, and that won.

Three smaller ways to cause a resend had to be closed. The client's own deadline gives `DeadlineExceeded`, so the node
answers a little before it. The client searches messages for "invalid auth token", so these messages never quote a key. And
closing a connection gives `Unavailable`, so a stopping node sends GOAWAY and lets calls finish.

## Memory

The first version let gRPC read each request and then checked the budget, and used the router's parallel scan. A
test sends 192 calls at once to a node with `--memory 512MiB`. These are its peaks so far, after each phase:

| | First version | Now |
|---|---|---|
| Puts of 4 MiB | 623 MiB | 260 MiB |
| Then scans of 20 MiB | 1,595 MiB | 284 MiB |

gRPC interleaves the streams, so all the puts were nearly whole before the first could be refused. Ebb's own client
announces a size in a header; etcd's do not. The size is in each message's five-byte prefix, which gRPC's public API does not
show. The layer now reads the prefix through two exported methods of gRPC's internal stream type. If an upgrade renames them,
every call in the tests fails. The same check limits a stranger's login to 1 KiB. Before that I had rationed the bytes of
connections that had not logged in, which worked and is no longer needed.

A scan reads up to 16 ranges ahead, which suits one export and not 192 callers. Here scans read one page at a time.

## Rights to a revision

The native protocol lets a user without `history` read at a timestamp that it was given, because a signed permit comes
with it ([rights and permits](rights-and-permits.md)). etcd's clients send back nothing but the number. I weighed these, and
built none:

| Option | What is wrong with it |
|---|---|
| A signature in the revision's low bits | A few bits can be guessed, and a commit timestamp has none to spare. |
| Each node remembers what it gave out | The Go client takes the nodes in turn. Asking the others costs a broadcast for each read, and a restart or a busy second would become "permission denied". |
| Allow the read if nothing has changed since | Sound, but STM would fail exactly when there is contention, and pass every test before that. |

A right that always holds or never does is easier to live with, so any revision needs `history`.

## CPU

With 512 calls in flight, on a machine busy with other work, three nodes together spent about
60 µs on a `Range` and 120 µs on a `Put`. I expected growing each new goroutine's stack to be much of that. Three rounds,
with the variants side by side, gave these medians:

| gRPC stream workers | `Range`, µs | `Put`, µs |
|---|---|---|
| None | 64.9 | 125.8 |
| 128 | 59.5 | 121.8 |
| 1,024 | 62.2 | 122.0 |

It is a few percent, and 128 stayed. In a profile of `Range`, gRPC's reader and writer took 31%, and the `Range`
logic with the router 10%. What is left to gain is in gRPC's cost for each stream, which the native protocol avoids by batching.
`go test -C test/etcd -run xxx -bench Calls` measures it.

## Many keys in one transaction

A transaction's single keys were read 16 at a time, so that their values could not outrun the memory budget: 63 rounds in series for 1,000 keys. Past 16 they are now one
scan over point spans, whose pages are counted as they come. On a busy machine that took 1,000 keys from 29 ms to 17 (`-bench WideCalls`). Growing the batch while values
stay small was the other option, and bounds nothing, since the next value may be a mebibyte.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

| To | The user needs |
|---|---|
| Read the present, or compare | `read` |
| Read at a revision, even one that it was just given | `history` |
| Watch | `history`, since a client resumes at a revision |
| Put | `write`, and `read` for the previous value |
| Delete | `write` and `read`, since the answer counts the keys that existed |
| Compact | `admin` over every key |

Both branches of a transaction are checked, though a gateway passes over one that can never run. The STM helpers read at a revision by default, so grant their users
`history`, or choose the isolation `RepeatableReads`.

The node retries through a failover by itself. It gives up just before the call's deadline, or after 15 seconds if
there is none. The trailer `ebb-cause-bin` has Ebb's own account of a failure, such as the range that was unavailable.

A node that finds it was paused for over 5 seconds retries none of its writes, refuses what waited on its connections with `no leader`, and closes them.
A request that stops arriving for 2 seconds gets `no leader` too. So does one that waits 10 seconds behind others on its connection, if the node is short of memory for requests.

A node that has reached neither the meta range nor enough other nodes for 8 seconds sends its clients elsewhere, and takes none until it does.
If that is so of every endpoint, a call gets the client's own error for a failed connection. A node that is stopped with SIGTERM sends its clients elsewhere and finishes their calls first. One that needs over 15 seconds more gets `no leader` or `DataLoss`.

- **Revisions are not consecutive.** Every header revision is a snapshot of the whole cluster, and can be read at once
  on any node. That of a read has every acknowledged write, unless the read is serializable or the timekeepers do not answer within 100 ms. It moves on even if nothing changes. A rewind gives the keys that it restores a new `mod_revision`.
- **A cancelled watch's `compact_revision` can be up to 30 s inside the window,** since the window's edge keeps moving. After a restore, the revisions that the backup lacked are compacted too.

- **A current `Range` may cover at most 256 ranges that are being written.** For more, name a revision or, outside a transaction, set
  `serializable`. Such a read still includes every acknowledged write. A `Range` with a limit, by itself, needs only the ranges up to its last key.
  Past 256 ranges, its `count` of the later keys is serializable.
- **A branch may not put a key that it also deletes,** even by a delete with no end, which etcd lets through.
- **Limits:** keys of 4 KiB, values of 4 MiB, and transactions of 16 MiB with 2,500 compares and 2,500
  operations in each branch. A delete may remove 100,000 keys from one range. An answer may take up a sixteenth of the
  node's `--memory`, counting 160 bytes more for each key: page through more with a limit and a revision.

`go test -C test/etcd ./...`, which needs npm, runs etcd's Go client with its STM helper, `etcdctl` and the npm `etcd3` client through failovers.
It also compares Ebb's answers to random requests with etcd's. For more of those, add `-run SameAnswers -args -seed 100 -seeds 50`.
