# Summaries of who has written

This was written after the work, from the code and earlier trials.

## The problem

From the activity to the commit, a repair visited each undamaged range at least ten times. Its four visits in a preview cost 77 µs, since each opened a reader and went through a queue. Among 80,000 ranges that was more than the damage cost.

## Options

| Option | Verdict |
|---|---|
| Answer at once if the range has had no write since | 0.76 to 0.45 s among 20,000 idle ranges. It gains nothing where every range takes writes. Kept, as the first test. |
| A table on each node from writers to ranges, so that a question visits only those | It would make an undamaged range free. But a node must account for every key of its share, and only the visit shows that it leads the range, has closed the time and holds no lock. Not built. |
| **A list in each replica of its last 24 writers, with their first and last times** | Chosen. The range is still visited, on the loop, where all the rules of a read already are. It opens no reader. |

The list is only in memory. What it cannot put down to a writer counts as everybody's, so it errs only towards reading: a restart, a snapshot, a span delete, a rewind, or a 25th busy writer.
The fence uses it too, so a range that only good writers have written since the plan is spared.

## What it costs

Each applied write compares its tag with at most 24. A range that has restarted since the damage began gains nothing. [The results](repair-results.md) have the figures.
