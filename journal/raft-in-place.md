# Running Raft in place

**Problem.** At an everyday rate nearly every write is a Raft entry of its own, and more ranges make that so at any rate. A lone put took 294 allocations on the three nodes. Most were in etcd's library and at its edge.
Its messages and entries hold each number behind a pointer, it clones each proposal by reflection, and it keeps a second copy of the log's tail. Each step of an entry is a `Ready` with a message to itself, and each message was
converted on its way in and out. Raft and that conversion were 12% of a node's CPU under the billing mix, before the collector's share.

## Options

| Option | Outcome |
|---|---|
| Trim the conversions, and keep the library | Not built. What the library allocates for itself would have stayed. |
| A fast path beside the library, with flat frames, for a steady leader | Not built. A follower can be rebuilt from its log when it leaves the path, but the library has no way to resume as a leader, or to learn of entries that it did not append. Replication would exist twice. |
| Keep the library for elections alone | What would be left of it is 80 lines. |
| **Raft's steps on our own log and messages** | Chosen, in `4f8566b7`. |

We used little of the library: no timers, reads, forwarding or snapshots. Four things that it has no call for were done by forging messages, and its rule for applying stood in the way of [two disks](two-disks.md).
The new code is about 600 lines, and about 300 went. Flow control is still the library's `tracker`, and changes of members are stored in its form.

An append goes straight into the node's log, and the entry that was decoded from the network is the one that is kept and applied. What vouches for the disk is held in a list until the next sync. A follower that has acknowledged is not woken again.

## How it is checked

Consensus is the wrong place for fresh bugs, so the library stays as the oracle. `TestDecisionsAreThoseOfTheLibrary` runs each member twice, gives both the same lost, repeated and reordered messages, campaigns, handovers and a whole move,
and after each of 300,000 steps compares the role, the hard state, the log's end and every message. It syncs at once, so it says nothing of the time between a write and its sync. The simulator covers that.

The one mistake that I know of was in that gap, and was found by reading. I had thought that entries are replaced only when the term changes, and so trusted a sync from the same term. But a follower can learn of a term
and have its entries replaced in it before one sync ends. Replacing entries now lowers every sync that is awaited.

A term is now in the log as soon as it is raised. That made one condition for a token always true, and its test now checks that admission logs the term.

## What it gains

With the smaller changes made around it, a lone put went from 294 allocations to 74. Its CPU has not been timed alone on a quiet machine. Beside its parent on a badly crowded one, the billing mix took 0.94, 0.97 and 1.08 times as much, which shows nothing.

## Flat frames

The plan went on to one flat frame and one acknowledgement for each neighbour and batch. A neighbour already gets one packet for each, so that would save only the messages' decoding.
With puts alone at saturation, decoding packets is now 2% of the CPU, hearing their messages 7%, of which 2 is copying into the log, and proposing 3%. Inserting into the memtable is 16%, and the sockets 18%. So I left the format alone.
Giving a packet room for its first messages, and not sorting those that are all for one stripe, took a lone put from 74 allocations to 60.
