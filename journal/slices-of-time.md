# Counting in slices of time

This follows [plans from the index](plans-from-the-index.md). It was written after the work, from the code and its profiles, and the designs that lost were reasoned about and not built.

Most plans are now [counted by a checksum](counting-by-checksum.md), and use slices only where that cannot tell.

## The problem

A plan must count its transactions exactly, and see that each is whole. The coordinator did that in one census, and kept a fingerprint of every write to know which ranges to tell of an exception.
For a million bad transactions that was 1.1 processor-seconds, 56 MB received and 49 MB held, all on one node. So 312 nodes were no quicker than five, and an hour of a bad deploy was refused for lack of memory.

## Options

| Option | Verdict |
|---|---|
| Divide the census by the hash of a transaction | Every range would decode all of its index for each part, or keep its writes until the parts had fetched them. |
| Leave the census out | A trial cut the coordinator's processor time to a quarter. It is only a bound, since it checks nothing. |
| **Divide it by time** | Chosen. A transaction's writes share a timestamp, and the index is in order of time. So a slice reads only its own chunks, has only whole transactions, and needs no other slice. |

Any node counts a slice, returns totals and the whereabouts of the exceptions, and forgets the rest. A slice is a pure function of history, so a helper that dies or hangs costs only a repeat.

## What it costs

- **The index is read twice,** once by key for the chains and once by time. A page of up to 1,024 writes brings its census along instead.
- **A late exception must be looked up,** by its timestamp, in every damaged range. That is one more pass inside the fence: about 45 ms where a round trip is 20.
- **Every helper talks to every node.** With n slices, each node serves n times its pages, and each helper takes 1/n of the writes.
  The first rule left each page 512 writes, which saves processor time but would have used 6 nodes of 300. The two costs are now made equal, so n grows with the square root of the damage.

[Serial rounds](serial-rounds.md) has what went wrong when the slices became many, and [the results](repair-results.md) the figures.
