# Clearing transfers among many busy keys

Who goes to the queue, and what its group waits for, are superseded by [one commit](one-commit.md).

**Problem.** On a saturated cluster, transfers between Zipfian accounts had a p99 of 0.6 to 1.1 s, where a put's was a few tens of milliseconds.

**Cause.** A [group](groups.md) takes transactions with the same home and the same other ranges. That serves one busy account, or one pair. But a hundred busy accounts that pay each other make a queue for each pair,
and an account's lock went through all of its queues in turn, at two rounds of replication each. Each group had few members, so load made the line longer and not the groups larger.

## Options

| Option | Outcome |
|---|---|
| Leave it, and make each step cheaper | Done first. Halving the allocations left the p99 at 0.5 to 0.7 s. |
| One queue for all transactions across ranges | Not built. Every transfer would wait for the slowest range, and one node would limit the cluster. |
| **One queue only for those that must lock a tangled key** | Chosen, in `f399b9c2`. |

A range notices that a busy key's lock is wanted by different queues, and says so in its answer. Transactions that must lock such a key go to one node, whose group takes members whatever their ranges and locks each key once for them all.
The members are strangers, so the group waits for no key and not long for a range, and a member that it fails goes back to an ordinary queue. A key stays tangled for a second, so a lone busy pair soon returns to its own home.

## What it gains

These are three runs of each build in turn, with 1,024 callers on three nodes. The machine was crowded, so only large differences count.

| Build | Transfers' p99, ms | Allocations |
|---|---|---|
| Before | 512 (498–680) | 202 |
| With the queue, and waiting groups turned away from its keys (`c379b226`) | 1,188 (1,065–1,851) | 346 |
| With the later fixes, just before `1dfa210d` | 201 (116–234) | 213 |

Groups that already waited took each key in turn and left the clearing queue none, which sent more members back to wait. So they are now turned away.
The middle build could also crash a node, on news of a key that nobody waited for (`0cf9b8e2`). That may be all that its row shows: I kept only the figures of those runs, and not their logs. Last, a member must not wait for a range that is none of its own, so nothing is sent to a clearing node that has not answered lately (`ee274bf0`).

On an idle machine, with all the [other savings](cheaper-transactions.md), the p99 went from 582 ms (578–1,122) to 84 (84–91), at twice the rate.

In the simulator, 256 callers each pay through three of eight busy accounts. That ran at 220 to 550 a second, by chance, against a test's limit of 300. It now runs at 4,500 to 4,900 in twenty random worlds.

**What it costs.** One node coordinates all tangled transactions of a cluster, with one group of at most 512 under way. That bound has not been measured on a large cluster.
