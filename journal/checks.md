# Checks

**The problem.** A bad deploy was noticed when a person looked. In a billing service, wrong tax reached 2,680 invoices in 45 seconds, and a script blanked a field of all 200,000. The targets were a freeze within 250 ms of the first bad write, no good tag frozen, and under 10% of the nodes' processor time. It had to suit 300 nodes too.

## Where the changes are judged

| Option | Verdict |
|---|---|
| In the write path, refusing the write | Not built. It puts users' expressions in the commit, cannot judge sums across ranges, and makes a mistaken check an outage. |
| A consumer of a named feed | The first design. A prototype froze in 27 to 84 ms at 2,200 transactions a second. But one process reads every change with both its values, and one consumer manages about 300,000 changes a second. Its state and its pin also hold data that an erasure must reach. |
| Each range judges, and one node collects | Built. The query is an option of the feed's own, so idle ranges, locks, gaps and erasures need no new rule. The core gained no line. |

A row is judged alone, so a range answers with a count for each writer. A sum is harder, since an invoice and its balance are in different ranges and neither cancels alone. So each range adds up amount × hash(commit, group) modulo 2⁶⁴ − 59, and the nodes add up their ranges. The total is zero if every transaction balances. A calm poll therefore costs the collecting node one small answer from each node, whatever the rate of writes.

If the total is not zero, the window is read again with 4,096 buckets of groups, and a third time for the exact amounts in the buckets that are not zero. Groups are judged independently, so a listing that is too large is divided by bucket. The fingerprint is blind to an error that is a multiple of the prime.

An invertible Bloom table would find the unbalanced groups of a scan in one pass, but not their decimal amounts or their writers. I did not build it. The price is that a survey with a thousand bad groups among ten million takes about twenty scans, by estimate.

## What is stored

Only counts for each tag and user, with the first transaction's id. I began by planning a record for each break, and that needed a cap, a rule for erasures, and a check of rights for each key. Working the list out again from the history needs none of them, and it can be listed for as long as it can be repaired.

The counts, the position and the freeze's record commit in one transaction of the meta range, which depends on the old position and on the owner's user record. So there is no lease to get right. The meta range's leader only reminds some node to run each check. The job runner was no use here, since it moves every orphaned job to that leader.

## Whom to blame

A model of the rule for sums showed that blaming every unbalanced transaction freezes the job that recomputes a balance. So a transaction is blamed only if it moves a sum away from zero or across it. That takes the sums that are not zero. They are data, so they stay in memory, and the record says only whether there are any. A survey stays true while every transaction balances, so it runs in the background, and the check waits for it only on meeting one that does not.

The model's rule for erasures, to blame nobody who committed before the news, still blamed 66 of 28,648 good transactions. It would also have emptied the listing of any incident that an erasure followed. The check instead takes the visible rows as the truth, surveys them again, and asks which commits wrote the erased keys. Only those are left out.

The commonest way to freeze a good tag is a mistyped field, which fails every row. So a check that the data breaks from the start does not freeze unless it is told to. What no rule here can see is good code that copies a bad value into a new row.

A check pins no history. A stuck one would fill the disks, so it skips ahead and says so.

## Figures

`BenchmarkCheck` sends twelve nodes of two cores 50,000 requests a second of the billing mix, over a million JSON invoices in 108 ranges. Every write is to keys that the sums cover. A bad deploy writes every 2 ms, and is frozen after three breaks.

These are three runs of the first version, which polled every 100 ms. Each cost is the worse of a run's two rounds, and each time the median or the worst of its ten deploys.

| | Check of rows | Check of sums | Target |
|---|---|---|---|
| First bad write to freeze, median, ms | 44–101 | 91–117 | 250 |
| The worst, ms | 96–112 | 135–144 | 250 |
| The nodes' processor time | −0.4% to 5.1% | 9.4% to 15.1%: **missed** | 10% |
| Judging the existing rows, s | 0.7–1.9 | 1.5–1.7 | |

No good tag was blamed. The steps were 2.5 s long and always in one order, so the costs are rough. The commit "check: poll every 150 ms, and read beneath a change only if its row fails" (75e7e328) should cut them, and adds up to 50 ms to a freeze. **It has not been measured.** Its parent has the same benchmark, with the steps shuffled.

A profile on three nodes put both kinds near 6% of a node's time. Under a third of that was evaluating rows, and the rest was finding each range's changes once a poll.

In the billing service, with a node killed before each incident's repair, the wrong tax was frozen after 9 to 11 invoices. The script was frozen after 800 to 1,800 of 20,000 rows. The books were right after each repair, with no payment lost and no gap.

## Not measured

Nothing ran on more than twelve nodes. On 300, each check would have its node send 2,000 requests a second. One range that is down holds up the whole check. A rewind of millions of keys is judged before any later write is.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

| | |
|---|---|
| Rights | Declaring takes `history` over the keys, and `rewind` to freeze. A check waits while its owner lacks the first, and freezes nobody while it lacks the second. Anyone with `history` over all its keys sees it. Its owner and their administrators can change or remove it. Whoever may rewind them can clear it. |
| Failures | Another node takes a check over, and misses nothing. It waits while a range of its keys or the meta range is down. If some sum is not zero, the new node first reads all the rows. |
| History | A check pins none. If it falls out of the retention window it skips ahead, and says which times it missed. The counts last until it is cleared, but the breaks can be listed only as long as their history is kept. |
| Erasures | A check stores counts, and no key or value. It leaves out erased rows, and the transactions of a sum that wrote one. Its own expressions stay as they were given, so quote no personal data in them. |
| Backups | They keep the declarations. A restored cluster starts each check afresh, from the end of the restore. |
| Limits | 64 checks in a cluster, and 16 for a user who does not administer it. Each has up to 16 terms and 16 KiB, and names 100 writers ([now 1,000](bugs/check-forgot-writers-past-a-hundred.md)). |
