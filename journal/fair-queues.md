# Keeping one user's flood from slowing the others

**Problem.** A user who sent each of three nodes 500 requests a second had a p99 of 2.7 ms. Beside another's 8,192 callers it was 144 ms (120–342).
The cluster [stayed at its peak](overload.md), but a node calls itself busy only at some 1,500 waiting requests, and every client then slows down alike.

## Options

| Option | Outcome |
|---|---|
| Serve the loop's inbox by turns among users | Not built. A turn takes its whole inbox. The wait is in the length of turns, and in the echoes and syncs of neighbours that are as busy. |
| Tell only the heavy user's clients that the node is busy | Not built alone. Each client keeps at least four in flight, so a job of a thousand processes would still fill the node. |
| Rates alone | Built, but somebody must know the right rate before the incident. |
| **A window of requests in flight for each user** | Chosen, in `9d192fdc`. |

On a saturated node, latency is the number in flight over the rate. So the node bounds that number for each user, and the rest wait in that user's queue, before they hold a lock or lengthen a turn.
One window serves all users, so it binds only the heaviest, and two floods get equal shares. It shrinks by a fifth every 10 ms while the loop's delay is over a bound, and otherwise grows, so slow disks or distant zones get the larger window that they need.
A request stops counting after 50 to 100 ms, or one stuck range would shut out its user's other keys.

The queue comes after a try's number is spent and before its range sees it. To the protocol a wait is therefore a slow message, and a refusal is sure to have written nothing.

## Choosing the smallest window

These are three runs each, on three nodes of two cores on an idle machine. A run measured two seconds.

| Smallest window; bound on the delay | The light user's p99, ms | The flood, thousands a second |
|---|---|---|
| *At 500 a second a node, with a p99 of 2.7 ms alone* | | |
| No window | 144 (120–342) | 214 (131–260) |
| 64; 2.5 ms | 31 (30–49) | 161 (105–165) |
| 64; 1 ms | 22 (20–23) | 106 (65–138) |
| 64; 0.5 ms | 16 (16–17) | 88 (66–117) |
| 32; 0.3 ms | 13 (11–19) | 61 (60–66) |
| 16; 0.3 ms | 12 (10–14) | 49 (48–62) |
| *At 4,167 a second a node, with 8.6 ms alone* | | |
| 256; 1 ms | 35 (34–49) | 144 (92–163) |
| **128; 1 ms** | 24 (23–25) | 119 (111–134) |

I had expected a window to cost the flood little, as it does in the tests' model, whose requests each cost the same. A real node is efficient only in large batches, so every step towards a lower p99 is paid for in throughput.
Nor does any window keep a nearly idle cluster within three times. Any steady traffic turns [gathering](gathering.md) on, and that alone takes the mix's p99 from 2.7 to 8.6 ms.

I chose 64 requests a core. It meets the target at an everyday load, and the two users together still get 131,000 a second, about what 1,024 independent callers do. Whoever wants less of a flood sets a rate.

## The risk in the other direction

The heavy user may be the main service, and the light one a health check. With a tight window the service would lose throughput that it needs, its queue would grow, and it would look ever more like a flood. That is the second reason for a generous smallest window.
A user who only reads history, as in a repair, does not count as light, and among heavy users alone the bound on the delay is 10 ms.

One user at 90,000 a second had a p99 of 62 ms (54–94) alone, and 74 (44–118) beside one caller of another user, with no failure. That shows no collapse within two seconds, and is too short and noisy to show more.
Nearer the peak it did collapse, and [two more rules](bugs/main-service-held-back.md) were needed.

## Not covered

Requests count alike, whatever their size. Scans and batches are paced by [the budget](budget.md). A rate is for each node, since one for the cluster would need the nodes to agree on shares.
Users that flood one node can still slow those of its neighbours, through replication, if that node sees no light user itself. A cluster without logins has one user.

## The finer rules, at `8fa4fda2`

Give each service a user of its own. A busy node then holds back the users who have the most requests in flight, so a batch job's flood waits and the billing service's requests do not. That needs no setting.
Users who all ask for more than the node can do get equal shares. A node with only one user holds nobody back, and neither does a cluster without logins. A user who sends a node under 50 requests a second, and usually has none in flight, does not count, so health checks cost a service nothing.
Holding a user back can halve what a node serves, so a service that the node keeps up with is left alone. A user is held back only once it has many requests in flight, and they spend 10 ms at the node on average. A user that has been served promptly first gets up to 2 s to work off a stall.
Once its requests wait a quarter of a second, or nearly fill their queue, the node works at its full rate for the next 30 s, and its other users are slower. Give so large a job a limit.
Performance has the gain and its cost.

A limit applies whether or not the node is busy, and in every protocol. Each get, write, transaction and page of a scan counts as one request, whatever its size, at the node that serves its key.
A request waits for at most half a second, and is then refused as overloaded with nothing written. Clients try again until their time runs out.
A node logs `holding requests back` with the user's name, once a minute while that lasts.
