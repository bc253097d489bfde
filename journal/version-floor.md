# Working beside the last release only

## The problem

At `8a50ef5f`, cluster versions were named on 64 lines in 55 files, and each test of one kept a second path alive: a client that matched the
words of an older node's error, a job rewritten into an older form, locks stored in two ways, a flag in every session for clients that could not
report erased keys. Few of those paths ran outside `test/upgrade`. When the gates were deleted, over twenty tests of `route`, one of `meta` and one of `rewind`
failed. Their fakes had never set a date or a cluster version, so they had been testing what nodes did below version 5, which no cluster of 0.5.0 does.

## The rule

A build works beside the nodes and Go clients of the release before it, and opens what every release stored. New gates are named in `pb/gates.go`,
one for each feature, so that the next floor is a matter of deleting that list and following the compiler.

## A cluster whose version is below 5

It must come up after a full stop, although the code for its version is gone. The version cannot simply be raised at the start: passing 3
records when the last old node stopped writing, and starts the mending of mislaid span deletes, and both need every node.

| Option | Verdict |
|---|---|
| Refuse the folder, and have users pass through 0.5.0 | Breaks the promise that every release's data opens. |
| Serve nothing until every node is back and the version has risen | A dead node would keep the whole cluster down, and raising the version is itself a write. |
| Keep the stored version, and behave as at 5 from the first moment | Chosen. Only the migrations still read the stored number. |

Behaving as at 5 is safe only if no older node can see the result. My first thought was that refusing 0.4.0 at the handshake was enough. It is not:
a node of 0.5.0 talks to both, so in a cluster that is part of the way from 0.4.0 it would carry a new leader's entries, or a lock stored in
pieces, to a node that misreads them. A folder can carry them too, since 0.4.0 and 0.5.0 share format 3. So while the version is below 5:

- A node states only version 6 to other nodes (`Versions.AmongNodes`). Old builds need no change to refuse that.
- It stamps its `cluster` file with format 4 before it opens the store.
- It tells clients of 0.5.0 that the version is 5, since it hides always-left keys as 5 does. Status shows the stored version.

The cost is that a cluster of 0.5.0 which a dead node holds at 4 cannot roll, and that a node upgraded there by mistake cannot go back. Its log says to
stop every node. A node that was stopped in the second between the rise to 5 and hearing of it is in the same place.

The same two rules apply at version 6. A build of 0.4.0 used to exit from a newer folder with "Policy has the unknown field 18". One of 0.5.0 now
names the disk format. At version 5 the folder keeps format 3, so a node can go back.

## Old log entries

No gate changed how an entry is applied, but for two that chose the local form of a lock: carried in the applied record, or cut into pieces. Both
forms load whatever the version. The archives of killed nodes in `test/stored` replay the entries of all five releases.

## Migrations

Five conversions had each grown a loop of its own, in the store, the controller and three services. They are now rows of one table in
`node/migrations.go`, with one loop. Readers of old formats stay where they are, since they convert nothing.

## Tried on real processes

Three nodes of 0.5.0 went to this build one by one, two of them back, and then all forward. Meanwhile six callers sent keyed transactions and resent them to any node, both builds read one named feed in turn,
and both ran rewinds, backups, live restores, pins and freezes through each node. In two runs, of 11,103 and 9,621 transactions, each was stored once, was in the feed once, and gave its first answer again.

| Tried | Outcome |
|---|---|
| 0.5.0 restores a backup that new nodes made at version 5, and the reverse | Whole, with the receipts. |
| 0.5.0 restores a backup of version 6 | Refused, for its version or an unknown setting. A live restore of its keys works. |
| A node goes back at version 6 | It exits and names the disk format. One that was stopped before it heard of the version starts, and the others refuse it. Both rejoin with the new build. |
| A recovery | Refused while a node of 0.5.0 remains. Once it is allowed, the version rises in its course. |

| New field | Why no node of 0.5.0 acts on it or stores it |
|---|---|
| `Txn.force` | Log entries and locks are built field by field, without it. An old leader refused a client's, so a forced write failed or not by who led its range. The client now leaves it out below version 6. |
| `Idempotency.first_sent` | Only a fix sets it. A fix that reached an old node was refused as not understood, and now gets the gate's words from the client. |
| `Error.first_use` | It is only in answers, whose unknown fields are ignored. |
| `RecordRestore.no_counters` | The client sets it only at version 6. |
| `ErasedKeys.count_from`, `Policy.forgotten`, `RecoveredRange.unconfirmed_from` | Only a recovery stores them. In the moment before the version rises, they can be in a folder of format 3, which 0.5.0 would refuse for the unknown field. That moment was read from the code, and not tried. |

An old node checks for unknown fields only on clients' connections, which the HTTP API uses too. The console and etcd's protocol use the node's own. Today they send nothing new without a gate.
But a console that could start a fix would have had an old node run it as a rewind, so the client's check of the version is more than a better message.

## Tests that went with their gates

| Test | Why |
|---|---|
| Three in `test/upgrade`, two in `client`, one each in `rewind` and `transport` | They were about clients of 0.3.0 or 0.4.0, or their nodes beside new ones. |
| `TestNothingIsCarriedBelowVersion4`, `TestASearchThatIsRefusedNamesNoKey` | Locks are always carried, and span deletes always paged. |

A second reading found that two of those that went were about more than the refused releases, and they are back:

- `TestSlowFencingGetsTheTimeThatItsPaceCallsFor` was dropped because an extended fence needs no second attempt. But only progress extends one. It now has ranges that are all silent at first, and fails without `coordinator.needed`.
- `TestAPlanMeansTheSameToNodesOfBothReleases` is a property of any two neighbouring releases, and how a plan leaves counters has changed since 0.5.0. It now runs against that, and on past version 6.

The parts of two others that still apply, about a resend after the settings have changed, are in that test and in `httpapi/resend_rewind_test.go`.

`TestLeaderWidensLargePins` moved to `node` with its migration, as `TestUpgradeWidensLargePins`. It lost the pin that arrives under a running leader, which only a node of 0.2.0 could store,
and the listing that times out, since the migration no longer reads that listing.

`TestClockJumpErasesNothingAtOnce` wanted a pin to age through a jump of the clock. Since version 5 it must not, and the test now says that.

The scenario in which a command of 0.3.0 must not skip erased keys in silence can no longer set itself up. Its copy wants that command refused with the step to take, and puts the original check to one of 0.5.0.
