# Where the time goes on 300 nodes

## The questions

[The slice of 36 servers](slice-of-thirty-six.md) held its share of the load through the loss of a zone. Two things grow with the cluster and cannot show there, or on one machine:
every round of a repair waits for the slowest of 300 machines, and one meta leader and six timekeepers serve them all.

1. Are 1.25 million operations a second held for three minutes, through gateways and from direct clients, and how does the p99 compare with the bare server's?
2. Beside that load, how long does each phase of repairing three million transactions take on the median machine, and on the last? Are machines then busy, or waiting, and why is the last one last?
3. Does any call fail when a zone is cut off, when every client restarts, or when faults overlap? Do the promises hold meanwhile?
4. How many packets do the median and the busiest node move, and what takes the CPU?
5. How many puts a second can one shared ascending sequence take?

There are 300 servers of four cores in three zones, 200 load machines, and one machine for support. The bare server runs first.

## The run, at `7b05a4fd`

At most 500 machines could be had, so there were 199 load machines, most of three cores. They were held for 16 minutes. Every figure is from one run.
The servers sent each other a datagram every 15 s, because these machines' idle paths are slow to wake.

The bare server lost nothing at 1.25 million a second, with a p50 of 14.5 ms and a p99 of 654. No tunnel was full. But the hosts withheld 5 to 7% of the median server's cores,
over a tenth from 72 to 92 servers, and over half from four. **By [the slice's rule](slice-of-thirty-six.md) the run is void as a measure of Ebb on sound machines.** It stands as a measure of Ebb among slow ones.

### The repair

Three million bad transactions in 3,802 ranges were frozen, found, previewed and repaired beside the full load in **6.9 s**. The target is 2 s, and **the hardware's least is about 0.17 s**. The books balanced.

| The least | ms |
|---|---|
| Eight rounds that must ask every node: freeze, find, read, look the exceptions up, describe, fence, read again and resolve. Each is a round trip of 2 ms, and 600 packets through the asker's tunnel, which took 20 µs for each. | 112 |
| Four of those log an entry, at a round trip and a sync of 2 ms | 16 |
| Three writes to the meta range, and the client's four calls | 26 |
| Each node passes twice over its 40,000 of the 12 million writes, at a guessed 0.2 µs each | 16 |

That is for machines that are never withheld. If each round waited for the slowest of 300 as the bare server's slowest hundredth does, eight would take 5.2 s.

`scripts/fleet-table` made the next three tables, from the nodes' logs and each machine's samples. Times are in ms from the start of the round. A node's work is the time that it had the round's requests, in sum.

| Phase | Round | Nodes | Half | 90% | Last | Median node's work | The last node: its work; its CPU withheld |
|---|---|---|---|---|---|---|---|
| **Freeze**, 832 | Log it | 297 | 85 | 182 | 677 | 61 | 85: 791; 63% |
| **Find**, 554 | Count | 298 | 26 | 50 | 510 | 12 | 184: 5; 1%. It took over a range whose leader was moving. |
| **Preview**, 3,060 | Read | 295 | 151 | 190 | 733 | 22 | 85: 355; 79% |
| | Look the exceptions up* | 291 | 263 | 297 | 480 | 18 | 85: 521; 71% |
| | Their adds | 240 | 94 | 113 | 506 | 5 | 85: 659; 75% |
| | Describe* | 300 | 398 | 434 | 707 | 49 | 14: 1,181; 64% |
| **Rewind**, 2,458 | Arm | 295 | 71 | 83 | 210 | 11 | 117: 137; 54% |
| | Catch up: read* | 295 | 81 | 89 | 397 | 6 | 185: 61; 17% |
| | Stage the preview's exceptions, beside that* | 291 | 297 | 332 | 384 | 58 | 33: 398; 43% |
| | Catch up: look up* | 297 | 70 | 83 | 195 | 11 | 218: 173; 76% |
| | Catch up: stage | 240 | 89 | 115 | 193 | 10 | 117: 309; 57% |
| The stall, 1,122 of that | Fence* | 294 | 317 | 325 | 431 | 22 | 227: 161; 60% |
| | Read | 227 | 64 | 80 | 96 | 5 | 227: 88; 34% |
| | Look up* | 297 | 67 | 74 | 147 | 10 | 218: 41; 62% |
| | Stage | 164 | 34 | 50 | 107 | 6 | 14: 66; 65% |
| | Commit, in the meta range | 1 | | | 18 | | |
| | Resolve | 291 | 36 | 53 | 191 | 12 | 18: 174; 7% |

\* The nodes were asked more than once in turn, so the tail of an earlier asking is counted in the half.

| ms | Freeze | Find | Preview | Rewind | All |
|---|---|---|---|---|---|
| Until 90% of the nodes had answered | 182 | 50 | 1,034 | 1,264 | 37% |
| **The tail, from there to the last** | 495 | 460 | 1,392 | 642 | **43%** |
| Between rounds: the meta range, the timekeepers and the job's own node | 135 | 44 | 389 | 372 | 14% |
| Outside the job: the client's calls | 20 | 0 | 245 | 180 | 6% |

| Share of the cores' time, up to the 90% | Computing in Ebb | Sending | Other kernel work | On disk | Withheld by the host | Idle |
|---|---|---|---|---|---|---|
| All servers, in the preview | 22% | 17% | 13% | 3% | 9% | 37% |
| All servers, in the rewind | 21% | 17% | 13% | 3% | 9% | 36% |
| All servers, with no repair (the median one) | 22% | 17% | 14% | 3% | 5% | 39% |
| The job's own node, all through the preview | 43% | 18% | 11% | 1% | 13% | 14% |

**So the machines were not busy with the repair. They waited.** The median node worked on it for a third of a second in all. It waited for the job's node to ask again, and that waited for the last of 300.
**The last were slower machines:** the hosts withheld a median of 61% of the CPU from the last node of a round, while it was last. Node 85 had lost over half of its CPU for two minutes, and gave up its leaderships only during the preview.

Undoing the repair took 1.8 s, and repairing again with no preview 4.6 s, of which 1.1 went on a setback in arming. Summing six million invoices as they were took 0.67 s, and reading them 8.0.

### Single requests

| 1.25 million a second: p50; p99 in ms | Get | Put | Transfer | Failed calls |
|---|---|---|---|---|
| The bare server | 15; 679 | 12; 462 | 29; 970 | None |
| Through gateways, for three minutes with the incident among them | 17; 175 | 34; 233 | 53; 979 | 135 of 225 million |
| Direct, from 995 clients, for 31 s with a zone cut off among them | 20; 741 | 37; 954 | 74; 1,753 | None |
| The ledger's own calls, during the rewind | 22; 897 | 49; 958 | 86; 1,065 | None |

The 135 failed within 15 s. The first was a transfer in a range of node 185, whose host withheld about a third of its CPU, and which had twice given up its leaderships and taken them back.

The median server moved 20,400 packets a second through gateways and 23,400 from direct clients, counted on the virtual interface. The busiest moved 52,800 and 57,100.
A call cost the nodes 209 µs of CPU through gateways, and 206 directly. In the profiles a fifth of it is system calls, and a tenth Go's scheduler.

### Faults

| Fault, at the full load | Failed calls | Seconds with a p99 over 500 ms | The slowest call |
|---|---|---|---|
| Gateways: every client restarts | None | 0 | |
| Gateways: a zone is cut off for 17 s | None | 2, and 3 after the healing. Until the healing it was about 350 ms, against 150. | 9.2 s |
| Direct: new clients begin | None | 7 | 8.2 s |
| Direct: a zone is cut off. Making the cut took 5.5 s. | None | 4, and 2 scattered later ones | 7.2 s |
| Direct: every client restarts | None | 5 | |
| Direct: two timekeepers are killed and started again, and a second later a zone is cut off, which took 11 s | 5 | 10 | 10 s |

Nothing jammed. The drill checked 690 million answers, and all 108 million keys. The black-box test ran beside the faults, and found no broken promise in 253,000 calls and 310 rewinds.

![Through gateways. The incident is from 34 to 130 s, every client restarts at 190 s, and a zone is cut off from 197 to 214 s.](where-the-time-goes-gateways.svg)
![Direct. A zone is cut off from 18 to 41 s, every client restarts at 41 s, two timekeepers die at 54 s, and a zone is cut off from 61 to 77 s.](where-the-time-goes-direct.svg)

**Leaders did not rest:** there were 21,500 handovers in four minutes. Nodes stepped back as slow 44 times in the whole run, and many of them relapsed, since they lost their CPU for minutes and were judged well in between.

**One ascending sequence,** from 40 clients on an otherwise idle cluster, took 50,000 puts a second with a p99 of 70 ms. At 100,000, 2% failed within five seconds.

### Wrong guesses

- I expected the dial storm or full tunnels to be the limit. The busiest tunnel used 62% of a core.
- I did not turn on TLS resumption. A process that restarts has no tickets, and a resumed handshake still does the key exchange. Gateways remove the storm.
- In the rehearsal the black-box test failed against a cluster from `ebb init`. Its model assumes that the cluster has declared that it has no counters, and only its own clusters had.

## A lighter run, after the first fixes

The questions: where does the time go once the repair has fewer rounds and [stragglers](stragglers.md) are handled, and what does asking twice gain by itself?

The budget allowed 300 servers of **two** cores and 50 load machines, at a quarter of the load with 15 million invoices. The bare server was not run. Those servers were busier than the first run's, with 26% idle,
and the hosts withheld a tenth of the median one's cores. So the two runs' times cannot be compared, and only their shares can. The repair took **5.7 s**, and the hardware's least is as above. The books balanced.

| Phase | Round | Nodes | Half | 90% | Last | Median node's work | The last node: its work; its CPU withheld |
|---|---|---|---|---|---|---|---|
| **Freeze**, 1,728 | Log it | 292 | 212 | 409 | 1,398 | 168 | 146: 539; 21%. It was asked seven times, as leaders moved. |
| **Find**, 281 | Count | 293 | 50 | 100 | 188 | 22 | 260: no answer; 56% |
| **Preview**, 1,957 | Read | 290 | 290 | 411 | 558 | 71 | 157: 29; 22% |
| | Look the exceptions up* | 288 | 402 | 480 | 488 | 47 | 263: 120; 7% |
| | Their adds, and describe* | 295 | 399 | 416 | 459 | 33 | The job's own node: 2,046; 13% |
| **Rewind**, 1,770 | Arm | 289 | 71 | 209 | 234 | 22 | 288: 117; 47% |
| | Catch up: read, beside that | 290 | 156 | 195 | 318 | 16 | 188: 133; 64% |
| | Stage, beside that* | 288 | 192 | 226 | 373 | 108 | 22: 31; 0% |
| | Catch up: look up | 297 | 87 | 112 | 158 | 17 | 146: 58; 53% |
| The stall, 948 of that | Fence | 290 | 54 | 116 | 149 | 16 | 237: 112; 55% |
| | Confirm, and read beside it | 290 | 85 | 108 | 230 | 20 | 64: 164; 60% |
| | Look up* | 296 | 88 | 104 | 184 | 17 | 276: 79; 51% |
| | Stage | 231 | 68 | 83 | 152 | 13 | 142: 44; 60% |
| | Commit, in the meta range | 1 | | | 9 | | |
| | Resolve | 288 | 52 | 66 | 189 | 20 | 64: 87; 62% |

| ms | Freeze | Find | Preview | Rewind | All |
|---|---|---|---|---|---|
| Until 90% of the nodes had answered | 409 | 100 | 1,307 | 924 | 48% |
| The tail | 989 | 88 | 198 | 475 | 31% |
| Between rounds | 319 | 93 | 292 | 214 | 16% |
| Outside the job | 11 | 0 | 160 | 157 | 6% |

| Share of the cores' time | Computing in Ebb | Sending | Other kernel work | On disk | Withheld by the host | Idle |
|---|---|---|---|---|---|---|
| All servers, up to the 90% of the preview's rounds | 24% | 21% | 13% | 2% | 15% | 25% |
| The job's own node, all through the preview | 58% | 18% | 7% | 0% | 15% | **2%** |

The other traffic's p50 and p99 were 19 and 377 ms for a get, 61 and 446 for a put, and 75 and 1,253 for a transfer. Of 103 million calls 41 failed, the first a transfer. There were 36,600 handovers in 330 s.

## What stands in the way

1. **The job's own node.** The preview's tail fell from 45% of its time to 10%, but the median node now answers after 300 to 400 ms for 30 to 70 ms of work, while the asker has no idle core. It unpacks every page, beside its share of the traffic.
   Nodes would have to reduce more before they send, or the plan be spread over several. The job also lands on whichever node the client favours, however starved.
2. **Rounds that log cannot be asked twice.** The freeze, the fence, staging and resolving each wait for a leader that has lost half of its CPU. That cost 70 to 120 ms a round, and a second in the freeze, where leaders were moving.
3. **Leaders do not rest on such machines.** Nodes stepped back 44 times again: 8 for withheld CPU, 9 for their disks and 27 for their networks.
4. **Transfers on busy accounts** were the first calls to fail in both runs. In the first their leader was starved. In the second it was not traced.
