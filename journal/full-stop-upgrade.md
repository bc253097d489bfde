# Upgrading takes a full stop

## The problem

Release 0.3.0 could run beside 0.2.0. That took tests of the cluster version on 52 lines in 43 files, and still left five known issues, three of them wrong answers: an old node can coordinate a repair, give up a node or remove a user without the checks that the new one makes.
Timekeepers made it worse. An old node asks no keeper before it stamps a write, so beside one the order of writes cannot hold.

## Options

| Option | What it costs |
|---|---|
| Roll from 0.3.0, with both ways of ordering writes until all nodes have reported | The old way stays for a release, and so does its wrong answer for as long as an upgrade lasts. Not built. |
| Roll from 0.3.0, and stop fully only from 0.2.0 | The same, with fewer gates. Not built. |
| **Stop fully from every earlier release** | An outage of seconds, and `nodes trust` if a node does not return. Programs of 0.2.0 must be rebuilt. |

## How the refusal works

Deleting the gates alone would be unsafe: an upgraded cluster stays at its old version until every node has reported, and an old node could meanwhile receive a record that it cannot read. Two things rule that out.

- **Connections.** Old builds already refuse a peer whose range of versions does not meet their own. So this build tells nodes that it has only version 4, and clients that it has 3 and 4. Both ends then refuse, and both log why. No new field was needed.
- **Folders.** The identity file is stamped with format 3 before the store opens. Every release reads that byte first.

The first plan also read a stored version of 1 or 2 as 3. That turned out to be needless: with the gates gone, nothing asks. It would also have hidden from status, and from the mending of span deletes, that some node has yet to be seen.

I first meant to have new clients refuse nodes of 0.3.0 too. But an operator installs the new `ebb` and runs `status` before stopping anything, and the benchmarks start old nodes from new code. Those nodes refuse any field that they do not know, so the connection is allowed.

The version itself stays, for later releases that can roll. `TestRollingUpgrade` builds a next release by overlaying one constant, so the product has no switch for it.

## What it gave

The change is `dfb5639a`. Four known issues and half of a fifth went with it.

`test/upgrade` took 261 s, because its tests ran in turn and each built the old release again. They now share one build of each release and run in parallel. On a machine that eight other jobs shared, the package took 41 s with a warm build cache, and 77 s once it had five more tests.
