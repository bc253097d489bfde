# The journal

Each entry records one design decision: the problem, the options with their numbers, and what went wrong on the way. An entry describes the code
as it was when it was written, and may use older names. [The manual](../docs/README.md) describes the product as it is.

[bugs](bugs) has a file for each bug: how it was found, how it showed, its cause, its fix and its test. The title of one that is not fixed ends in "(open)". Where what is left has been shown to be undetectable, it ends in "(the rest is assumed)", and [the promises](../docs/promises.md#what-no-node-can-detect) state that.
[cost-of-the-fixes](cost-of-the-fixes.md) has what the fixes after 0.4.0 cost in speed, availability and formats, and [cost-of-0.7.0](cost-of-0.7.0.md) what those after 0.6.0 did.

Older entries use these words, which the code [has since dropped](names.md).

| In the journal | In the code |
|---|---|
| Ceiling | Clock bound |
| Covered, of a timestamp | Quorum-acked |
| Doubt, of erasures; of a write's outcome | Stale erasures; ambiguous |
| Group, in a fix | Component |
| Holder, of the epoch | Tracker |
| Index, `mvcc/index*.go` | `ChangeIndex`, `mvcc/change_index*.go` |
| Life | Incarnation |
| Ration, of a reader | Limit of steps |
| Recall | Resync |
| Seat | Slot |
| Tangled | Contended |
| Token, of a replica | Restart token |
| Window, of a check; of an import | Interval; pipeline |

## Rewinds and repairs

- [rounds-that-converge](rounds-that-converge.md): A model of the rounds and the fence, a design by which every repair commits under traffic, and which parts of it were built.
- [slowing-writers](slowing-writers.md): How a repair limits the writers of its keys, and when it fences.
- [a-plan-that-outlives-errors](a-plan-that-outlives-errors.md): Steps that repeat their requests, staging by node, and why pieces still belong to the attempt.
- [an-undo-reads-the-index](an-undo-reads-the-index.md): Values that cannot matter, and sifting the index for later writes.
- [plans-on-disk](plans-on-disk.md): Lists that go on in a scratch file, in place of ranges that decide alone.
- [following-a-fix](following-a-fix.md): Digests of long keys, rounds of bounded size, and one seek for each changed key.
- [the-jobs-node](the-jobs-node.md): Which node plans a repair, and when the work moves.
- [adds-say-what-they-reverse](adds-say-what-they-reverse.md): Why no add is taken back twice, and what became of the rule over the jobs' records.
- [rules-of-counters-in-the-ranges](rules-of-counters-in-the-ranges.md): Why ranges log the declaration, which other settings an old disk could forget, and how a recovery holds counters.
- [safe-advice](safe-advice.md): An offer chooses only the known damage, and a claim about loss comes from a count.
- [order-of-a-draft](order-of-a-draft.md): Why a commit holds back later writers, runs silent functions again, and sometimes refuses.
- [results-of-expressions](results-of-expressions.md): Where time zones come from, and when an index is built again.
- [fixes-on-the-nodes](fixes-on-the-nodes.md): A fix is planned where the data is. Its first commit, in separate transactions, and what that one's guards missed.
- [checks](checks.md): Judging changes where they are stored, a fingerprint in place of a feed, and a record that holds only counts.
- [secondary-indexes](secondary-indexes.md): Postings that know nothing of rewinds, stale ones, being exactly a scan, and values in the manifest.
- [reverting-fields](reverting-fields.md): What can be told of a writer's meaning from whole documents, editing JSON in place, and keeping money exact.
- [drafting-a-fix](drafting-a-fix.md): Giving an application's own correction a preview, a record and an undo, and advice that names what it would lose.
- [finding-old-damage](finding-old-damage.md): Searching the backups in place of bisecting restores, and advice that goes by what the damage did.
- [repairing-from-the-guide](repairing-from-the-guide.md): Three incidents repaired from the manual alone, and what misled.
- [pacing-wide-rewinds](pacing-wide-rewinds.md): Committing a wide rewind on little CPU.
- [preview-cpu](preview-cpu.md): Local gains in a preview's processor time, each alone.
- [counting-by-checksum](counting-by-checksum.md): Showing that every transaction is whole without moving its writes between nodes.
- [serial-rounds](serial-rounds.md): The round trips that a repair makes in series, and a wait at the window's edge.
- [slices-of-time](slices-of-time.md): Counting a plan's transactions on many nodes.
- [summaries](summaries.md): Passing over ranges that the bad writer never touched.
- [gates](gates.md): A rewind that is armed in the log and fenced in memory.
- [gateway](gateway.md): What a gateway is trusted with, why it does not route, and what its hop costs.
- [fixes-at-full-size](fixes-at-full-size.md): Where a fix of three million spends its time, and how the transactions that cross ranges came to fit.
- [drafts](drafts.md): One timestamp for a fix of any size, with every read as a condition: the model, and what building it changed.
- [reading-a-preview](reading-a-preview.md): Reading the data as a repair would leave it, and committing that plan by its id.
- [damage-that-spread](damage-that-spread.md): What a transaction records of its conditions, so that a repair can name those that relied on the damage.
- [chosen-transactions](chosen-transactions.md): Listing transactions in commit order, where a list of 10 million ids lives, and prefixes that are always left.
- [declared-counters](declared-counters.md): A cluster says which keys are counters, and they only rise.
- [refusing-to-lower-counters](refusing-to-lower-counters.md): Three rules for guessing what a counter is. **Superseded** by the entry above.
- [what-a-pin-cannot-keep](what-a-pin-cannot-keep.md): The common cause of the pins that lose a repair or an undo.
- [old-history](old-history.md): Repairs of what early releases wrote need consent, and finding when that history ends.
- [whole-transactions](whole-transactions.md): The rule that keeps transactions whole, and the planner that carries it out.
- [repair-at-its-limits](repair-at-its-limits.md): What reading and large inputs found in the repair that its checkers had not.
- [fresh-repair](fresh-repair.md): Why the repair had slowed, what declared counters cost it, and three rounds fewer.
- [late-repairs](late-repairs.md): Busy accounts, sparse damage and wide questions, a day late on a full disk.
- [plans-from-the-index](plans-from-the-index.md): Ranges find the damage in their index, and send the planner a census.
- [repair-speed](repair-speed.md): Where a preview's time goes, and why its coordinator was the limit. **Partly superseded** by the entry above.
- [markers](markers.md): A marker in each range, against copying old values forward. **Partly superseded:** its filter by [whole-transactions](whole-transactions.md).
- [rewind-jobs](rewind-jobs.md): One record in the meta range decides a rewind.
- [wide-rewinds](wide-rewinds.md): One request for each node, and fences only where a rewind changes something.
- [many-rewinds](many-rewinds.md): Hundreds of rewinds at once, and lists of millions of keys.
- [rewind-time](rewind-time.md): Why a rewind's time followed its bytes, and what stopped that.
- [freezes](freezes.md): Stopping a deploy's writes, even those already on their way.

## Commands and the console

- [containers](containers.md): Testing the Kubernetes files without Kubernetes, and why they do not roll updates.
- [command-reference](command-reference.md): One generated page, and a check of the manual's links.
- [shorter-manual](shorter-manual.md): Halving the manual by leaving things out, and where those went.
- [one-reader](one-reader.md): Why import and key lists refuse a row that two dialects read differently.
- [command-line](command-line.md): What the commands refuse, and why.
- [exit-codes](exit-codes.md): An exit code describes the change, and not the output.
- [choosing-a-repair](choosing-a-repair.md): How a preview offers the next plan to try.
- [console](console.md): Why the node renders the pages.
- [import](import.md): Loading a file in sorted waves.
- [export-format](export-format.md): An export that cannot pass for whole when it is cut off.
- [tables-in-and-out](tables-in-and-out.md): Typing a table's columns, an export of rows only, and Parquet.

## Serving

- [dating-plain-http-writes](dating-plain-http-writes.md): How a write expires when its caller sends no date.
- [fair-queues](fair-queues.md): A window for each user, and what each size costs the flood.
- [filters-and-sums](filters-and-sums.md): Exact decimals in CEL, bounding the cost of an expression, and pacing sums.
- [http-api](http-api.md): What the HTTP API's handlers call, its library, and its cost.
- [http-on-the-poller](http-on-the-poller.md): Serving gets and transactions without `net/http`, dated keys, and how thin clients find leaders.
- [transaction-functions](transaction-functions.md): One snapshot without the right to history, and a key that outlasts conflicts.
- [one-rule-for-transaction-functions](one-rule-for-transaction-functions.md): Confirm all reads once, with conditions that never hold again, and queue at busy keys.
- [receipt-keys](receipt-keys.md): Finding a caller's idempotency key whatever the transaction writes.
- [idempotency-keys](idempotency-keys.md): Where receipts are stored, and what a resent write is told.
- [change-feed](change-feed.md): Why the feed polls windows of time, and what it costs writes.
- [etcd-watch](etcd-watch.md): One feed for all of a node's watchers.
- [rights-and-permits](rights-and-permits.md): Reading the present across ranges without the right to the past.
- [etcd-protocol](etcd-protocol.md): etcd's calls on top of Ebb's transactions. **Partly superseded:** versions, counts and resends by [etcd-versions](etcd-versions.md).
- [etcd-versions](etcd-versions.md): What etcd's clients are told of versions and counts.
- [request-memory](request-memory.md): Keeping requests within a node's memory.
- [overload](overload.md): Serving at the peak when three times that is offered. **Partly superseded:** its respite by [budget](budget.md).

## The cluster

- [audit-log](audit-log.md): Where entries are kept, and how they commit with their changes.
- [last-resort-recovery](last-resort-recovery.md): How a range comes back from one replica, and what the simulator found.
- [erasure](erasure.md): Why keys are hidden at once and deleted later, why spans stay closed, and where values hide on disk.
- [losing-a-zone](losing-a-zone.md): What the survivors spent their time on.
- [resting-leaders](resting-leaders.md): Why leaders moved so often on hosts that withhold CPU, and the rule that gained nothing.
- [leaders-at-rest](leaders-at-rest.md): Leaders that start even, and then stay.
- [repeating-init](repeating-init.md): Why a repeated `init` fails unless it is given `--if-needed`.
- [backups](backups.md): A backup as a read of versions, a store without locks, and loading replicas before they exist.
- [backup-latency](backup-latency.md): Five ways of keeping a full backup from slowing the traffic.
- [backup-purge](backup-purge.md): Why erased keys were to leave a backup by replacing its files in place, and not by switching its manifest; and why that purge was taken out.
- [backup-holds](backup-holds.md): How a reader keeps backups from expiring, and why the record is not in the destination.
- [live-restore](live-restore.md): A restore into a running cluster was ordinary transactions, and is now a fix. How it knows what came after the damage.
- [version-floor](version-floor.md): Working beside the last release only, and what a cluster below its version does.
- [full-stop-upgrade](full-stop-upgrade.md): Why this release does not roll, and how older builds are refused.
- [clusters-of-one](clusters-of-one.md): A lone node waits for trust, or is marked as alone for good.
- [stalled-meta-leader](stalled-meta-leader.md): A watchdog for the meta leader's duties.
- [maintenance](maintenance.md): Putting off rebuilds, and leaving alone a zone that is down.
- [request-kinds](request-kinds.md): One table of request kinds, in place of some twenty switches.
- [splitting-store-and-replica](splitting-store-and-replica.md): Which state is a loop's and which a node's, and what still stands in the way of several loops.
- [membership](membership.md): Founding, joining and leaving. **Partly superseded:** lost disks by [addresses](addresses.md).
- [clones](clones.md): Ordering a node's lives, so that two copies of it never both count.
- [addresses](addresses.md): Why an address says nothing final about a node.
- [directory](directory.md): The directory of ranges is soft state.
- [placement](placement.md): One cost for placing replicas, and a soft limit on neighbours.
- [horizon](horizon.md): How pins and collection avoid racing, even when clocks jump.
- [changing-records](changing-records.md): Atomic changes to users, pins and settings.

## Transactions and routing

- [wide-current-reads](wide-current-reads.md): Current reads past 256 ranges.
- [cheaper-transactions](cheaper-transactions.md): What each change saved, and what is left. **Partly superseded:** [smaller-core](smaller-core.md) undoes several.
- [shorter-commit](shorter-commit.md): The first round beside the prepare, against parallel commits. What hurrying costs, and why resolves do not wait for company.
- [tenants-together](tenants-together.md): Splits that fall between tenants, what each layout of an invoice costs, and why counters take no pattern.
- [after-0.6.0](after-0.6.0.md): Taking in a large body of work that assumed the last release's cluster version, and the gate that it hid.
- [clearing](clearing.md): One queue for transfers among many busy keys. **Partly superseded:** who goes there by [one-commit](one-commit.md).
- [one-commit](one-commit.md): Every attempt is a group, and what a group waits for. Hot keys over slow hops.
- [dividing-the-replica](dividing-the-replica.md): Taking order, concurrency and the commit protocol out of `Replica`.
- [smaller-core](smaller-core.md): Which mechanisms were deleted, which were kept, and what each loss costs.
- [stripes](stripes.md): One turn on many cores, and why gets stay on the loop.
- [stalls](stalls.md): Stalls of seconds that turned out to be the client's.
- [probes-in-an-outage](probes-in-an-outage.md): A client's probes of ranges with the same replicas take turns.
- [hot-keys-behind-a-queue](hot-keys-behind-a-queue.md): Shorter turns at a locked key, and rests that save packets.
- [credits](credits.md): Flow control on each connection, which replaces the clients' limits in the next five entries.
- [quiet-clients-and-elections](quiet-clients-and-elections.md): Leaving room for heartbeats after an outage.
- [fewer-packets-in-a-queue](fewer-packets-in-a-queue.md): Sending a swamped node fewer packets.
- [congestion](congestion.md): Why a full network kept the cluster down, and the window that lets it recover.
- [warming-clients](warming-clients.md): How long a new client stays cold, and why it starts slowly.
- [swamped-nodes](swamped-nodes.md): Sparing a few nodes whose networks are full, and the healthy clusters that this first slowed.
- [new-clients](new-clients.md): Packed routes, calls that are passed on, and dialling only as fast as a client is used.
- [news-of-dead-nodes](news-of-dead-nodes.md): Answers name silent neighbours, so clients stop searching; and why calls are no longer passed on.
- [nodes-on-duty](nodes-on-duty.md): Timekeepers and relays lead less, as far as that costs the others a tenth.
- [one-loop](one-loop.md): One loop for a node, and blocking code that a seed can replay. **Partly superseded:** reads on the loop by [waiting](waiting.md).
- [rations](rations.md): Keeping heartbeats on time when every replica has work.
- [commit-protocol](commit-protocol.md): Two-phase commit in which the anchor goes last. **Partly superseded:** the choice of anchor and the queue by [hot-accounts](hot-accounts.md) and [waiting](waiting.md).
- [adds](adds.md): Adds, and what a version records.
- [groups](groups.md): Small transactions share one attempt, decided at their hottest key.
- [hot-accounts](hot-accounts.md): Many transfers through one account. **Partly superseded:** the client's choice of anchor by [groups](groups.md).
- [hot-keys](hot-keys.md): Fair turns for read-modify-write on a hot key.
- [waiting](waiting.md): Which requests may keep which waiting.
- [exactly-once](exactly-once.md): Why a retry never applies twice. **Partly superseded:** copies of a request by [expiry](expiry.md).
- [expiry](expiry.md): Every request expires, and applies once.
- [routing](routing.md): Finding a range, and retrying. **Partly superseded:** the scout by [failover-floor](failover-floor.md).
- [cut-links](cut-links.md): Relays, so that one cut link stops nothing.
- [wrong-mtu](wrong-mtu.md): Making a node that carries only small messages stand aside.
- [scans](scans.md): Scans across ranges that cannot miss a key.
- [scan-speed](scan-speed.md): Making the as-of scan fast.
- [splits-and-sizes](splits-and-sizes.md): Where to split, and what large things cost.
- [write-beat](write-beat.md): Gathering writes on a busy node. **Superseded** by [gathering](gathering.md).
- [gathering](gathering.md): Reading clients on a beat, so that requests share wake-ups, echoes and syncs.
- [background-work](background-work.md): Making background work yield on two cores.
- [giving-way](giving-way.md): Resting between steps, and making batches wait. **Superseded** by [budget](budget.md).
- [budget](budget.md): One budget for background work and long scans, and histograms of latency.

## Replication and time

- [callers-time](callers-time.md): Which time callers are told.
- [fewer-packets](fewer-packets.md): One round for a batch, and fewer neighbours against the time to rebuild.
- [rounds-on-a-slow-network](rounds-on-a-slow-network.md): Why rounds keep their relays on 300 nodes, and send half the offers.
- [two-disks](two-disks.md): Letting two followers commit while their leader's disk pauses.
- [raft-in-place](raft-in-place.md): Running Raft on the node's own log and messages, without the library's garbage.
- [now-in-one-round](now-in-one-round.md): `now` while others write, and four timekeepers on four nodes.
- [timekeepers](timekeepers.md): Why a minority no longer writes, and what the order of writes costs.
- [relays](relays.md): Where direct rounds give way to relayed ones.
- [epochs](epochs.md): Choosing and changing the timekeepers, the operator's way out, and what their models found.
- [dated-epochs](dated-epochs.md): Dates that the timekeepers witness, in place of notes of wrong time.
- [long-absences](long-absences.md): A backlog on disk takes a snapshot's place.
- [run-records](run-records.md): Rejoining after a crash on evidence kept in memory.
- [restart-rule](restart-rule.md): When a restarted replica may vote: birth, recall, token and trust.
- [old-disks](old-disks.md): Recall in place of a counter of restarts. **Partly superseded:** its majority and its splits by [restart-rule](restart-rule.md).
- [excusing-the-lost](excusing-the-lost.md): Doing without a lost voter. **Superseded** by [restart-rule](restart-rule.md).
- [reverts](reverts.md): Noticing that a machine has gone back with its memory.
- [changing-members](changing-members.md): Losing a disk during a change of members.
- [moving-a-voter](moving-a-voter.md): Moves by joint consensus.
- [failover](failover.md): Failover, and the length of a lease. **Partly superseded:** the scout by [failover-floor](failover-floor.md).
- [failover-floor](failover-floor.md): What a promise's length protects, and one probe for each range.
- [confirming-reads](confirming-reads.md): Confirming reads by echo, and what that costs.
- [reads-by-round](reads-by-round.md): A round of the timekeepers stands for the echoes of a busy node. **Superseded:** deleted, since it missed brief reverts.
- [fresh-memory](fresh-memory.md): Gets that use their memory again, and code in huge pages, but not the heap.
- [cluster-time](cluster-time.md): Cluster time, and what a lease's promise is worth. **Partly superseded:** its steering and its wait at a start by [wall-clocks](wall-clocks.md).
- [wall-clocks](wall-clocks.md): Cluster time that a few wall clocks cannot move.
- [order-of-writes](order-of-writes.md): Stamping a write above all that were acknowledged before it, and the case that cannot be closed. **Superseded** by [timekeepers](timekeepers.md).
- [now](now.md): A timestamp above every acknowledged write.

## Storage

- [deep-data](deep-data.md): Collection and settling beyond memory, and why both miss their targets.
- [copying-replicas](copying-replicas.md): Compression, the rate, and handing over to idle senders.
- [one-sync](one-sync.md): Telling damage from a torn write without a second sync.
- [format-2](format-2.md): Disk format 2, and the cluster version.
- [raft-log](raft-log.md): The Raft log in plain files, and not in Pebble.
- [storage-tuning](storage-tuning.md): Tuning Pebble. **Partly superseded:** compression by [format-2](format-2.md), and giving space back by [collection](collection.md).
- [collection](collection.md): Collection that keeps up, and returns the disk under traffic.
- [dead-spans](dead-spans.md): Making deleted keys cost a scan nothing.
- [pinned-keys](pinned-keys.md): A pin that holds only its own keys.
- [upkeep-at-depth](upkeep-at-depth.md): Increments, feeds, copies and settling that cost what changed.
- [index-of-changes](index-of-changes.md): Finding changes by time without reading the data.
- [bad-disks](bad-disks.md): Making a full, hung or failing disk no worse than a dead node.
- [slow-nodes](slow-nodes.md): How a node finds that it is slow, and gives up its leaderships.
- [full-disks](full-disks.md): The ballast, and noticing damaged files. **Partly superseded:** refusing writes by [bad-disks](bad-disks.md).

## Transport

- [second-core](second-core.md): Trials against Go's wake-ups at light load, of which none was kept.
- [client-cpu](client-cpu.md): One poller for all of a client's connections.
- [small-segments](small-segments.md): Redialling with small packets beat judging the node sooner.
- [serving-thread](serving-thread.md): Serving a request on the thread that read it, and what more cores give.
- [frames](frames.md): Frames in place of gRPC, with chunks and credit for long messages.
- [one-decoder](one-decoder.md): One small generated decoder for each message, in place of two large ones.
- [transport-cost](transport-cost.md): What a request cost to carry over gRPC. **Superseded** by [frames](frames.md).
- [silent-peers](silent-peers.md): Telling a dead peer from a slow one.
- [large-entries](large-entries.md): Large entries from many neighbours. **Partly superseded:** its second connection by [frames](frames.md).

## Testing

- [drill-on-many-machines](drill-on-many-machines.md): One distribution of keys and one ledger, from many load machines.
- [starved-black-box](starved-black-box.md): Why the black-box test misses its demands for progress on a starved machine.
- [outdated-scenarios](outdated-scenarios.md): Which older scenarios release 0.4.0 outdates, and their copies.
- [scenarios-outdated-by-0.6](scenarios-outdated-by-0.6.md): The same for release 0.6.0.
- [simulator](simulator.md): Whole nodes under faults, repeatably.
- [black-box-test](black-box-test.md): Testing real processes from outside.
- [operators-and-clouds](operators-and-clouds.md): The ordinary events that the black-box test lacked.
- [eager-model](eager-model.md): An independent model of the repair rule.
- [checking-answers](checking-answers.md): How the drill checks every answer at full speed.
- [ledger-drill](ledger-drill.md): Auditing a repair by the books, and the first runs at full size.
- [bugs-found-by-simulation](bugs-found-by-simulation.md): The bugs that seeds found.
- [bugs-found-by-review](bugs-found-by-review.md): The bugs that seeds missed, and why.
- [strict-tests](strict-tests.md): Which loosened tests were put back, and which were right.
- [weakened-promises](weakened-promises.md): The promises and caveats that a review of 0.4.0 found too weak, and what became of each.
- [names](names.md): The private words that were replaced, and those that stay.
- [tests-in-tiers](tests-in-tiers.md): Tiers, tests that no longer measure the machine, skips, and drawing planted faults.
- [ci-time](ci-time.md): Lanes, the race detector, and the tests on two cores.
- [callers-that-hang-up](callers-that-hang-up.md): Why the HTTP form of the black-box test failed on two cores.
- [long-tests](long-tests.md): What the long tests showed before release 0.4.0.
- [independent-check](independent-check.md): Every promise, judged from what clients saw under faults.
- [earlier-checks](earlier-checks.md): Seeds and black-box runs of earlier commits.

## Measurements

- [simulated-repair](simulated-repair.md): The repair on 300 simulated nodes: its figures, where its time goes, two tries at its stall, and what stands in the way.
- [slowest-requests](slowest-requests.md): Each stage of the typical request and the slowest 1%, changes to the poller, and why the held rate did not rise.
- [waits-in-the-engine](waits-in-the-engine.md): The slowest 1% laid beside collections, commits, flushes and syncs, and why marking stays.
- [waiting-callers](waiting-callers.md): The beat costs sixteen callers who wait for their answers a third of their rate, and three designs that do not ship.
- [repair-results](repair-results.md): What is known of each of the repair's misses.
- [three-hundred-nodes](three-hundred-nodes.md): The goal's load and its incident on 300 nodes.
- [the-hard-case](the-hard-case.md): The runs on slow disks, from undos that did not commit to those that did, and reading ahead in runs.
- [the-large-undo](the-large-undo.md): Why that undo never committed: look-ups inside the fence, lost plans and the coordinator's memory.
- [the-undos-caches](the-undos-caches.md): Spreading over all nodes what grew with the rewind on its undo's coordinator.
- [slice-of-thirty-six](slice-of-thirty-six.md): Credits and the gateway on 36 real servers, through the loss of a zone.
- [where-the-time-goes](where-the-time-goes.md): The full load and the repair on 300 real servers, phase by phase.
- [stragglers](stragglers.md): Asking other replicas for the last pages, and why starved nodes cannot all lead nothing.
- [rehearsal-on-thirty-machines](rehearsal-on-thirty-machines.md): What 42 nodes showed before the large run.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes after 0.4.0 cost in speed, availability and formats.
- [one-turn](one-turn.md): Where a request's time goes, a sync that the turn starts, and why a direct write to the log gains nothing.
- [held-rate](held-rate.md): How the rate held at a p99 of 20 ms fell below 0.5.0's and came level again, and thirty knobs measured at once.
- [cost-on-twelve-nodes](cost-on-twelve-nodes.md): Why twelve nodes cost more in 0.5.0 than in 0.4.0, and what would win it back.
- [cost-of-the-features](cost-of-the-features.md): What timekeepers and the features of 0.4.0 cost ordinary requests.
- [runs-on-one-machine](runs-on-one-machine.md): The first release's benchmarks, with their commits.
- [runs-on-many-machines](runs-on-many-machines.md): The first release's runs on up to 180 machines.
- [runs-of-operations](runs-of-operations.md): Timings of operations, storage and the console.
- [request-path-results](request-path-results.md): Comparing with older commits, and what the new request path still misses.
- [figures-and-targets](figures-and-targets.md): Every figure of the manual beside its target, with those of earlier releases.
- [missed-targets](missed-targets.md): What is known of each missed target.
- [measuring-etcd](measuring-etcd.md): Giving etcd a fair ladder.
- [scale](scale.md): What got in the way of scale.
