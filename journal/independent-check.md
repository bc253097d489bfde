# The independent check of release 0.6.0

## The problem

The simulator and the black-box test were written by the code's authors, and share their beliefs. So someone who wrote none of Ebb listed what it promises, recorded what clients sent and got back while nodes failed, and judged that record.
The loads and checkers are not in this repository, so that they cannot come to share its mistakes. [Earlier checks](earlier-checks.md) covered P1 to P14, and only through the Go client.

It was made twice, with different programs. [The second check](#the-second-check) is of the release's last code, and covers much that the first left out.

## The method

Three loads ran on real processes, on six cores of a machine whose load was 30 to 135.

| Load | Cluster | Calls | Its checker |
|---|---|---|---|
| History | Three to eight nodes. One client process of three uses a gateway. | Every kind of Go call, with rewinds, undos, restores, erasures, pins, freezes and splits. At the end, a restore into new nodes, and in some runs a recovery. | The earlier check's. It replays every write and rewind in a model, and searches for a cycle of dependencies and real time. |
| Books | Five nodes and a gateway. Half of the runs have TLS and two users. | Python, TypeScript and Go: transfers, transaction functions, shared idempotency keys, counters, drafts and lookups, beside two checks. A repair about every half second. | New. It takes the order of the commits from the feed. It works out each transaction's writes from what its client sent, and each repair's from its plan and the model's state just before it. |
| Crowd | Five nodes with clocks of their own, and a gateway | 10,000 calls a second from 48 busy Go clients and 120 that seldom call | New. Every key only rises, so a read must show at least what any finished call has shown. |

The faults were kills of one, two and all nodes, restarts, pauses, cut and one-way links, lost packets and resets, wiped, old and cloned disks, moves and replacements of nodes, and the death or pause of the gateway.
The crowd's nodes also had their wall clocks stepped, and were paused with all their clocks standing still.

## What is promised, and what judged it

| [Promise](../docs/promises.md) | Judged by |
|---|---|
| P1, P2, P8: acknowledged writes survive, current reads are linearizable, timestamps follow real time | All three |
| P3, P5, P7, P9: exact reads of the past, atomic rewinds, whole transactions, feeds | History and books |
| P4, P10 to P13: the window, backups, erasures, recoveries, the audit log. No write commits past a freeze. | History |
| P6: faults cost only time | All the others under faults. No node may exit or panic, and the cluster must heal. |
| A write applies once. An error wrote nothing. An unknown outcome lands within 10 s or never. | History and books |
| P14: a live restore has one timestamp, equals the backup, and keeps and lists what was written after `--until` | Books. History too, without `--until`. |
| P15: a fix has one timestamp, builds on the latest write, applies once though two clients send it, keeps other bytes, and lists what it leaves | Books, for `--set`, `--field` and `--additive`. The documents are spelled as no encoder would. |
| An undo takes back a fix, a draft or a restore, in whole transactions | Books |
| A drafted transaction commits once, and only if its reads and scans still hold | Books, in all three languages |
| A transaction function sees one state in every run, and commits on what it read | Books, in all three |
| An idempotency key is found by its user and itself alone. It repeats its answer, or says `key_reused` or `rewound` truly. | Books, where all processes send different transactions under the same keys |
| A declared counter only rises, keeps its number when deleted by force, and is left by every repair | Books |
| P16: each break is counted once, under its writer. Only the guilty are frozen, and never untagged writes. | Books |
| P17: lookups equal scans, now and in the past, through splits, repairs and a rebuilt index | Books. 87% of the Go lookups in the longest run scanned nothing. |
| All of that through a gateway, and gets on kept HTTP connections | Books |
| Reads confirmed by a round, and commits that prepare beside their round | Crowd. A build with coverage showed that it takes both paths. |

**Not checked here:**

- Loss of power, full disks, reverts with memory, slow links, a cluster of mixed releases, and more than eight nodes.
- Fixes and drafts of more than a few hundred keys, drafts in files or in several pieces, `--old`, and reverts of whole values.
- The new promises near the edge of the window, or across an erasure, a whole restore or a recovery. So neither a check's skipped times, nor `ebb counters --advance`.
- Rights and their revocation, damaged files, purged bytes, S3, the search of backups, etcd's protocol, the console, and plain HTTP without a client.
- Which way served an HTTP call. Most were of the kind that the poller takes, but nothing showed that it did.

## The checkers can fail

Each promise but P6 has at least one doctored record, 46 in all, and the crowd tries each of its rules on a doctored answer. All are noticed. These faults were also planted in the server:

| Fault | Caught within a minute or two? |
|---|---|
| A fix makes no round inside its fence. A draft's reads are no conditions. | Yes, both |
| An idempotency key is sought only under the first write | Yes |
| A deleted counter forgets its number | Yes. It also found [the real case](bugs/counter-lost-its-number-in-a-large-deletion.md) in the build before that was fixed. |
| A check blames whoever writes a broken row | Only once a writer without a tag, which is never frozen, kept rows broken |
| An index's build leaves out replaced versions | Yes |
| A fix's staged versions have no postings. A marker does not bring back past ones. | **No.** Repairs this small probably settle before a lookup arrives. |
| A leader answers reads without any confirmation | Only after two changes, below |
| A round confirms a read past the lease's bound. A commit does not wait for its early round. | **No.** These rest on the simulator and the models. |

I expected pauses and partitions to expose a leader that confirms nothing. They did not, since a stopped process's clocks run on and its lease ends by itself. Stopping the clocks too was not enough either, since busy clients had all found the new leader.
It took both stopped clocks and clients that call only every few seconds. A test of stale reads needs a client that is out of date.

## Results

| Run | Minutes | Calls | Faults | Repairs | Wrong answers |
|---|---|---|---|---|---|
| TLS, a retention of 20 s, a recovery | 2 | 487,903 | 53 | 396 | 0 |
| The history on three nodes | 10 | 2,388,551 | 252 | 2,028 | 0 |
| TLS | 3 | 773,950 | 63 | 643 | 0 |
| A retention of 20 s, a recovery | 3 | 788,426 | 71 | 593 | 0 |

The crowd made about 85% of the calls. Each run was of a later commit, the last being "journal: what was deleted from the core, what was kept, and what each costs".

- **One wrong answer,** found while writing the load and fixed before these runs: [a transaction function drew 1 from a deleted counter](bugs/function-drew-from-a-deleted-counter.md).
- **One unstated limit.** An earlier run could not list an old fix's changes. The cluster keeps a user's latest 100 drafts, while the manual and the error said a day. Both now say so.

### Repeated after the last fixes

| Commit | Run of three minutes | Calls | Faults | Result |
|---|---|---|---|---|
| 20d9ae1f | The history on three nodes | 770,147 | 72 | Every promise held |
| 20d9ae1f | TLS | 668,496 | 43 | Two loads of three passed. The third's script crashed while it chose a node to move, so its record was not judged. |
| 20d9ae1f | A retention of 20 s, a recovery | 747,102 | 68 | **One wrong answer:** [a function relied on a scan from too late](bugs/function-relied-on-a-scan-from-too-late.md) |
| 1686e846 | The history on three nodes | 751,570 | 73 | Every promise held |
| 1686e846 | TLS | 750,995 | 73 | Every promise held |
| 1686e846 | A retention of 20 s, a recovery | 745,766 | 66 | Every promise held |

That bug showed in one run of eight before its fix, so the clean runs after that prove little by themselves. Its own tests do.

## Where the checkers were wrong

The second and third runs first failed. Each objection was traced in the record, the rule was corrected, and the same record was judged again.

| Objection | Why Ebb was right |
|---|---|
| A live restore wrote past a freeze | Since 0.6.0 it is a fix, and the changelog says that it passes freezes. The older checker had been adapted to that only in part. It now objects if a freeze refuses a restore. |
| A revert left a transaction that nothing held at its commit | An earlier fix of one of its keys, even of a balance, had been undone since the snapshot. The fix listed it as `earlier_fix`. The checker accepts that only with such an undo and the listing. |
| A function committed though a key that it read was written | The key was absent, and was deleted again. |
| A put without a caller's key ended as `rewound` | Its answer was lost, and a plain rewind took it back before the client's own resend. |

Three more were corrected in the first trial. A listing of a sum's breaks also has its mends. An undo after a restore's `--until` counts as a write. And for a failed condition, `first_use` is 1 µs after the time that its own caller was told.

The older checker also had one known false alarm: an undo does not count a transaction whose only keys have been purged. It now allows either count for transactions that have only erased keys, and for no others.

A second reader held each correction against the promises. One objection was right by their letter: they said that an error means that nothing was written, and did not except `rewound`. They now do.
Three rules are wider than their causes, though no wider than the promises. A function may commit if an absent key was created and then deleted. A revert may list any reason for what it leaves after such an undo.
And any filtered repair, not only an undo, may omit a transaction whose keys an erasure has begun on, purged or not.

## The second check

The first check's books and crowd were lost with their machine. After that the router, the large undo, the purge of backups and the queues of busy keys changed. So a new reader wrote the books again, and aimed them at the list under "Not checked here".

### Its method

Each run has two loads side by side, each on a cluster of its own. The seed chooses the faults, a retention from 20 s to an hour, and the nodes' memory.

- **History** is the first check's load, with live restores adapted again. It has three to six nodes, and some seeds add TLS or a recovery. It judges P1 to P14 through the Go client.
- **Books** is new. It has five nodes with clocks of their own and a gateway, and calls them through Go, Python and TypeScript, each directly and through the gateway. Twelve Go clients seldom call, so that their routes are stale.

In the books, fourteen tenants at a time each go through an incident under traffic: a bad deploy, perhaps an erasure, and several repairs and undos. A tenant has 12 to 20,000 documents of up to 20 KB.
Two repairs often race, some are cancelled, and some wait until their time is at the window's edge. Partway through, the whole cluster is restored into empty nodes, and the incidents go on there.

The checker takes only the order of the commits from the feed. It works out each transaction's writes from what its client sent, and each repair's from its plan and a model that keeps every write.
Every read, lookup, preview, account, listing and check's count must equal the model's, and dependencies and real time must have no cycle. Its rule for undos follows the history's, and it shares no code with Ebb's tests.

The faults were kills of one, two and all nodes, clean stops, pauses with clocks running and standing still, stepped wall clocks, cut and one-way links, lost packets, resets, old and wiped disks, drains, the gateway's death, and floods of 300 callers on six keys.

| New in this check | How far |
|---|---|
| Large repairs | In a run with 60,000 documents: a draft of 58,361 keys, a filtered rewind of 56,158, an undo of 55,254 and a `--set` of 36,336 |
| The paths of huge repairs, with the undo's caches | Three runs of a build with limits like the simulator's, so that small repairs are cut into pages and slices. Nothing counted how often a cache answered. |
| Drafts in files, `--old`, reverts of whole values, and scans and lookups beneath a previewed fix | In every run |
| Fixes, drafts, undos and lookups at the window's edge, across an erasure and across a whole restore; checks across an erasure | In every run, the edge only with a short retention |
| The search of backups | A key's history must equal the model's. |
| Purged bytes | The files of the nodes and the backups are searched for the values of each purged erasure. The same search finds values that are kept. |
| Data races | One run of three minutes with the race detector |

**Still not checked:** loss of power, full disks, reverts with memory, slow links, mixed releases, more than eight nodes, rights, damaged files, S3, etcd's protocol and the console.
Nor are the new promises across a recovery, `ebb counters --advance`, forced deletions of counters, a check's skipped times, or repairs of millions of keys.

### The checker can fail

31 doctored records were all noticed. So were nine faults that were planted in the server, one at a time, each in a single run of 72 s:

| Fault | Objections |
|---|---|
| A fix makes no round inside its fence | 27 |
| A draft's reads are no conditions | 15 |
| An earlier fix holds nothing | 2 |
| A live restore overwrites what came after the damage | 14 |
| A fix's staged versions have no postings; a marker does not bring back past ones | 18; 12 |
| A check blames whoever writes a broken row | 15 |
| An idempotency key is sought only under the first write | 53, and the fault also crashed nodes |
| A resent write that was taken back gets its first answer | 120 |

The first check missed both faults in postings. Here lookups run all through each repair, and again at its timestamp as soon as it has ended. No fault in leases or rounds was planted this time, so only a doctored record shows that a stale read is noticed.

### What it found

It found no lost write and no wrong answer. It did find these:

- [Steady erasures were never purged](bugs/steady-erasures-were-never-purged.md). No rule objected. The count of purged erasures that the search of the files had sought was zero, run after run.
- A data race, when a repair's start was sent twice. One copy changed the plan while its own checks read it, and their result was not used. It has no test of its own.
- The manual lacked two rules, which are the third and fourth below.

Each other objection was traced in the record, the checker was corrected, and the record was judged again.

| Objection | Why Ebb was right |
|---|---|
| A read as of now had an earlier timestamp than an acknowledged write | The write was to other keys. The read must have those to its own. |
| An undo did not count a transaction whose keys were all erased | As in the first check, whose correction had been lost |
| A restore with `--until` overwrote keys that had been written since | Those writes had all been taken back. P14 now says so. |
| A revert left transactions that nothing held | Each had added to a balance beneath a put that an undo could bring back. They were listed, and the manual now gives that reason. |
| A `--set` left a row that another fix had written since its snapshot | It was listed as `earlier_fix`. |
| A revert left keys as `too_large` | That was in the build with small limits, and is allowed only there. |
| A span delete over erased keys committed | It wrote none of them. |
| Reads and transactions differed from the model in keys that were erased just afterwards | The feed was behind, and rightly left those keys out. So the model lacked their last writes. |

The checker is looser in two places. Where a tenant has an erasure, a repair may either heed the erased keys' writes or not, and its account is not compared. And a revert that another repair has overtaken may leave more, if it lists that.

### Its results

Three runs of ten minutes were made side by side on `e3a96fba`, with fresh seeds. The machine had 32 cores and a load of 80 to 350, so the rates of calls are low.

| Seed | Books: retention; history: nodes | Calls | Faults | Repairs | Violations |
|---|---|---|---|---|---|
| 4101 | 25 s; three | 285,911 | 198 | 1,004 | 0 |
| 4102 | 1 min; five, with TLS | 270,868 | 172 | 1,027 | 0 |
| 4103 | 1 h; six, with a retention of 20 s and a recovery | 286,677 | 166 | 963 | 0 |

In the books, 366 of those repairs were made across an erasure, 312 from the window's edge or beyond, and 56 across the whole restore. Another repair overtook 435.

**These runs say little about purges.** With nodes failing every few seconds and some repair nearly always running, no erasure in the books was purged in six minutes, other than by the whole restore.
A run of the same fix with only cut links, floods and faults of the gateway purged 28 of 58 in under five minutes. Their values were then in no file of any node or backup.
