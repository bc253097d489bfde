# The speed targets that we miss

The figures are in `docs/performance.md`.

## p99 through the incident

It is 3.8 times the calm's, against a target of 1.5. `background-work.md` has the traces, the designs tried and what is left; its shorter incident gives about 2.
By phase, in ms, over the three full runs: calm 11-14, bad deploy 59-69, as-of read 55-76, rewind 52-77, settling 31-61. The ratio and the failed requests both rose with the rate:
3.6 and 159 at 27,600 a second, 3.8 and 1,287 at 36,600, and 6.0 and 4,395 at 44,000. Transfers reach their 10 s timeout during the deploy, and their queue outlasts the settling.

The rewind itself took 95 to 142 ms in those runs, and once stalled its spans for 138. An earlier commit took 46 to 77 ms, at about 27,000 a second. Other reads had a p99 of 48 to 58 ms meanwhile, so our guess is that
each of its rounds waits behind the backlog that the deploy and a faster scan leave. We did not trace it.

## Ten times the bytes

A rewind of 200 ranges takes 33 ms with 100,000 damaged invoices and 47 with a million: 1.35 to 1.52 times as long, against a target of 1.2. An earlier measurement of 0.63 was noise from a shared disk.
This was found in the final runs, and has no profile. The protocol sends the same messages at both sizes.
But the drill rewinds straight after its deploy, and undoes while the first rewind is settling, so the larger cluster has ten times the compaction and settling in progress. That is our guess.
Timing both on nodes that have gone quiet would test it. If it holds, settling could pause while any range on the node is fenced.

## A leader cut off from everyone

The medians of three runs were 0.75, 1.18 and 1.45 s at about 130,000 a second, against a target of 1. On `4830939` they were 0.65 to 0.74. We have no trace of the slow ones, and do not know whether the
difference is in the commits or the load. A pause, which the other nodes cannot tell from this fault, took 0.75 to 0.79 s without the benchmark's proxies, so those are the first suspect (`failover.md`).

## Was etcd treated fairly?

Our first runs had etcd at 3,700 to 9,800 operations a second. Three clusters were sharing one disk. Alone it reached 14,000 to 18,000, so every row that compares the two runs one cluster at a time.
Sending everything to its leader was cheaper for each operation but peaked lower (8,000 and 12,000), so the load goes to all three members.

In the final runs it was alone, and still gave 6,000, 13,000 and 5,300 in the plain mix, which would have made Ebb 25 times as fast. We do not believe that. The host withheld 8.6%, 2.2% and 0.5% of the processor time in those runs,
and minutes later etcd served 16,000 to 21,000 of the harder billing mix. Its p99 is near the limit of 20 ms over a wide range of rates, so a little noise moves its peak a long way. The page gives ratios against its best runs.
