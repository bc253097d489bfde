# Stragglers

**Problem.** [On 300 nodes](where-the-time-goes.md), 43% of a repair's time lay between the answer of the 90th percentile and the last. The last node's host was withholding a median of 61% of its CPU.

## Can such nodes simply lead nothing?

That was my first plan. A [slow node](slow-nodes.md) gives up its leaderships, but its measures saw a loss of CPU only now and then. Node 117 lost about half for three minutes, and led 242 ranges for most of them.
Worse, a node that leads nothing syncs little and looks well, so it took its leaderships back.

The kernel counts steal time exactly. I replayed rules against each machine's samples, over 460 s. Each step back moves about 270 leaders, and later as many again.

| Rule | Steps back | Nodes that lead nothing | Leaders that lose over half, in a second | The worst leader's loss, in the median second |
|---|---|---|---|---|
| None | 0 | 0 | 6.8 | 66% |
| As run | 44 | 3.6 | 4.5 | 61% |
| Only steal: the median of 3 s is over 30% | 563 | 73 | 0.2 | 42% |
| Only steal: the median of 3 s is over 50% | 189 | 22 | 1.1 | 52% |
| As run, and the mean of 10 s is over 40% | 219 | 23 | 0.9 | 51% |
| **As run, and that mean is over 25% and four times the neighbours' for 20 s** | 52 | 7.9 | 3.0 | 58% |

**So no rule removes the tail.** The loss moves from machine to machine within seconds, and with a quarter of the nodes stepped back the worst leader still loses 42%.
The last rule was built, because it costs few more handovers. In the replay it had already taken the leaderships from the three machines that were last in 8 of the 16 wide rounds. It was tuned on those same samples.

It does not see a container that is throttled, or a neighbour in the same kernel. Timing the node's own wake-ups would. That was not built, since I had no samples to set its limit by.

## Asking twice

Any replica gives the same page as of a timestamp that it has closed. So the tail of a reading can be repeated elsewhere. A round that logs cannot.

| Option | Verdict |
|---|---|
| Give the late request up, and ask another replica | Not built. Followers close a fresh timestamp only with the next heartbeat, and a page may be late because it is large. Either way the work would begin again. |
| Ask two replicas from the start | Not built. It doubles the work of a small cluster, whose repair is bound by CPU. |
| Ask again after a fixed time | Not built. Rounds took from 26 to 400 ms at the median, and a late repair's pages take seconds. |
| **Ask again once 90% have come, for those that have taken twice their mean** | Chosen, [later deleted](smaller-core.md), and [brought back](simulated-repair.md). The first answer stands. A reading of under ten parts is left alone. |

I first allowed only a tenth of a reading's pages to be asked for twice. In 1 seed of 8 in the simulator, pages that were only a little late used that up, and the repair waited 2 s for the slow node. Now the factor doubles with each tenth instead.

In a test in the simulator, one node of 20 was 2 s late with its pages. The repair took 0.27 s, and without the change had not ended after 3 s.
Each of its two readings took 86 ms where the median node took 6. The rest was the wait for the followers to close the timestamp.

### Measured on 300 nodes

In [the lighter run](where-the-time-goes.md#a-lighter-run-after-the-first-fixes), a trial build turned it on and off every 8 s. Each turn found, previewed and froze the same damage, after its repair had been undone. The freeze never asks twice, so it shows the noise.

| ms: the median, and the range | Find | Preview | Freeze |
|---|---|---|---|
| Off, 10 turns | 326 (199–669) | 1,831 (1,520–2,900) | 423 (214–1,022) |
| On, 11 turns | 239 (174–602) | 1,763 (1,496–2,454) | 366 (228–500) |

**The preview's gain is within the noise, and the find's barely beyond it.** I had expected 1.9 s of the first run's 6.9. Two things probably took that away. Machines that are starved for long now lead nothing,
and on two cores the asker's own queue makes every page slow, so that few count as late. It stayed at first for the case of the simulator's test, in which a node is seconds late. Its worth on four cores is not shown, and nor is that of the rule about steal time by itself.

On one quiet machine it costs nothing that shows. `BenchmarkLedger` with 12 nodes and 1.5 million bad transactions took 15.0 s (14.9–15.6) from start to end with it, and 17.0 (16.5–23.6) without, in four runs each. The phases' own times were lost.

## What was left alone

- **TLS resumption.** While 995 direct clients began, handshakes took 4% of the nodes' CPU. When they restarted, the median machine was back to normal in 2 s. The other 3 s were probably the starved machines again.
- **Rationing probes.** With a zone cut off, the median server moved 21,500 packets a second, against 20,400 before. Nothing called for the ration's return.
