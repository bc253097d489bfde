# Status did not name a link that was cut or narrow

**Found by** an independent model's reading of [wrong MTU](../wrong-mtu.md) and [slow nodes](../slow-nodes.md), which suspected ranges that stall under "Healthy".

**What I tried.** Real processes, with a packet filter that drops what is over 1,400 bytes. Every 5 s I wrote 20 kB and a small value to each range, for 45 s.

| Fault | Writes | Status before the fix |
|---|---|---|
| One link of three nodes | None failed | Replicas behind |
| Two of one node's four links | None failed | Replicas behind |
| Four links among five nodes | None failed | Replicas behind, and once a meta range that did not answer |
| The only link of three nodes with one dead | All failed, small ones too, until it was mended | No leader |
| One node of three loses a quarter of its packets | None failed | `node_slow` |
| One node of three is stopped for 450 ms in every 500 | None failed | `node_slow` |

So no range stalled under "Healthy". A real narrow link stalls the whole connection, heartbeats too, so it soon counts as cut and requests are relayed. The last link of a majority has no way round.

**How it showed.** Status never named the link. In the simulator, a cut or narrow link between two followers left it "Healthy", though their ranges could not spare the leader.

**Cause.** A node spoke of its links only when most of them were narrow.

**Fix.** Each node reports the neighbours that it has not heard for 5 s, and its narrow links. Status lists those whose far end is up as `link_failing`, which fails the check and has an alert.

**Test.** `TestStatusNamesALinkThatFails`.

**Not tried.** A node that starts behind a long delay, which still counts as far away and not as slow.
