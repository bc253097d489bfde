# Counting transactions by a checksum

## The problem

A repair must count its transactions and see that each is whole. [Slices of time](slices-of-time.md) did that by bringing every write to the node that counted its slice.
On [300 nodes](three-hundred-nodes.md) this took 1,590 ms of a preview's 2,100, and 570 once the connections existed. Forty-two helpers each asked 300 nodes, so the step was 12,600 requests and ended with the slowest. On twelve nodes it was a third of a preview and half of an undo.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Have the helpers dial while the ranges are first read | It hides 290 ms of the 1,000 at most, and leaves the 570. |
| Keep every node connected to every other | That is 90,000 connections for an event that is rare, and it also leaves the 570. |
| Have the first reading send its writes to the helpers | It saves a reading, but no message and no connection. |
| Store with each write a share of a number that sums to zero over its transaction | One sum would then do, but every write would pay 8 bytes, and old data has none. |
| **Count the set bits of the transactions' hashes, for each size of transaction** | Chosen. It needs only what the index has, and about 130 bytes in each page. |

`storage/chain/checksum.go` has the method. The first idea was one sum of hashes, modulo the size. That has only as many values as the size, so half of a transfer would pass one time in two. Hence 63 separate counts, which take eight additions a write.
So the count is no longer certain: a short transaction passes once in 2^63 times. That is also how often two transactions of one timestamp share a hash, which the slices would count as one.

## What it cannot tell

The slices stay, for whatever the checksum does not show. They then cost what they did.

- **A repair with short transactions** must say how many there are and where they wrote.
- **Span deletes, and writes of disk format 1,** have no usable size.
- **Left keys.** A transaction that wrote only left keys is whole, and must not be counted. To rule those out in general is to test one set against another, which no small summary can do. The checksum does it only if all transactions of one size have the same number of writes in the spans.
  An undo does not read the left keys, so all its transactions are short. They are counted if they lack the same number of writes, and that is under half.

## Finding the exceptions

The slices had also found where each kept transaction wrote. The plan's node now sends every node their timestamps, at two or three bytes each and 16,384 in a request, over the connections that it has just used.
That is 18 MB for 30,000 exceptions on 300 nodes, by calculation. Past eight such requests it uses helpers again. The left keys are asked only for a listing, which therefore takes one more sweep for each page.

## Result

The builds `29296da6` and `2080aec2` ran in turn on an idle machine, with three million transactions on twelve nodes. No other change between them is aimed at these steps.

| ms | Slices | Checksum |
|---|---|---|
| The preview's reading | 536, 508, 521 | 469, 572, 519 |
| Its count and look-up | 340, 387, 373 | 121, 150, 134 |
| An undo's | 617, 552, 598 | 22, 23, 21 |
| A second repair's | 899, 923, 836 | 175, 170, 196 |
| That repair's reading | 845, 958, 891 | 996, 869, 946 |
| The preview's processor time, s | 12.9, 13.5, 12.6 | 9.2, 10.6, 10.1 |

In one run on 300 real nodes, the count and the look-up took 186 ms, from 1,590.

A separate test compared over 12,000 such counts on real nodes with full recounts, and found none that differed.
