# A light user made the main service fail

[The fair queues](../fair-queues.md) keep a node's turns under a millisecond while a light user is present. That about halves its peak, and one request a second was enough to be present.
A batch job merely takes longer. But a service whose requests keep coming, at over half of the peak, fell behind without end.

## The fix

- A user is light only from 50 requests a second at a node. One with fewer counts as present only if it usually has a request in flight. I first counted requests alone, and two callers whom a flood had slowed to 20 a second then looked like a health check.
- When a queue's wait reaches half of its limit, or its memory three quarters, the bound on the delay is 40 ms for the next 30 s.
- Only then are its clients told that the node is busy. They were told after 20 ms, which moved the queue to where the node could not see it grow.

## Measures

The load is `3x2/billing/accompanied`, with `-scale 0.1 -step 1s -callers 8192`, on an idle machine. One user is offered 0.7 of what 8,192 callers get, which was from 120,000 to 204,000 a second, for 5 s in each of four phases. The table has its p99 in ms, in three runs. The first two rows ran alternately, and the third later.

| Build | Alone | Beside 15 a second | Beside 12,500 a second | Alone again | Failures |
|---|---|---|---|---|---|
| As it was | 53, 61, 62 | 815, 2,834, 2,572 | 4,358, 3,883, 3,129 | 187, 369, 479 | 38,699, 0, 0 |
| Light from 20 a second, counting time in flight; relief to 10 ms for 5 s | 49, 63, 75 | 1,106, 1,262, 1,004 | 3,228, 221, 967 | 183, 922, 979 | 54,451, 0, 0 |
| **As above** | 59, 65, 1,036 | 88, 1,384, 67 | 230, 1,524, 1,221 | 119, 1,638, 1,057 | 0, 0, 0 |

The second row passed in the tests' model, and I had thought that a bound of 10 ms would cost little.
Two runs of the third were offered about 200,000 a second, and at times fell behind with no second user at all. So they do not show whether the window still has a part in their slow phases.

A steady user's p99 beside a flood of 8,192 callers is 28, 21 and 20 ms, against 350, 23 and 25 before.

## What it costs

A flood that is large enough to overflow its queue, or has deadlines of a few hundred milliseconds, gets the relief too. So does any flood after a stall of a quarter of a second. In the model the light user then waits up to 126 ms, and nothing fails.
A main service near its peak beside a steady user is still held back once in 30 s, until its wait reaches a quarter of a second. A node cannot tell it from a batch job any sooner. A priority for each user could.

## Telling them apart before holding either back

That last claim was wrong. The node had looked only at its own delay, which is over a millisecond whenever it is busy. But a service that it keeps up with spends a few milliseconds there, however many requests it sends, and a flood spends as long as its callers are many.
Since `cf0f0cfe` the tight bound holds only while some user's requests would fill the smallest window, and spend 10 ms at the node on average.

| Test for a flood | Outcome |
|---|---|
| The queue stops growing once it is held back | Not built. A flood's queue also grows for a while, as its callers move there from other nodes and from their clients. And the service has been harmed by then. |
| So many requests in flight | Not built. No one number suits both gets and transfers. |
| The time spent at the node | In the tests' model, a service at 0.8 of the peak waits under 10 ms, and not 250. But one stall of 60 ms makes it a flood. |
| **That, with up to 2 s of grace, earned while the user is served promptly** | The stall is worked off with no wait over 120 ms. A new job has no grace, and is held back at once. |

On real nodes, offered 143,000 to 172,000 a second, the service's p99 beside the steady user was 44, 35 and 65 ms, and 32, 67 and 56 alone.
But a steady user beside a real flood now had a p99 of 27, 45 and 36 ms, where it had had 20 to 28. The model has one node. With three, I took it that the callers pile up at one after another, and each let go as they left. So since `fd9386a0` a flood counts as one for 2 s more.

With that, the steady user had 25, 35 and 27 ms beside the flood. But the service had 150, 272 and 238 ms beside the steady user, against 545, 122 and 62 alone. The host took CPU away in the first two runs, and not in the third, which looks just like the old hold.
My guess is that the 2 s undid the gain. The benchmark finds the peak as the same user, which spends its grace, and it earns none while a pile recurs within 2 s. Earning grace whenever it is served promptly is the next thing to try. **So the hold is gone in the model, and not shown to be gone on real nodes.**

A job that starts gently and then floods now slows the others for 2 s. A service whose requests always take over 10 ms, as on a slow disk, still counts as a flood, and so does one that has been over the peak for 2 s. They get the relief as before.

## Grace while it still counts as a flood

The guess was right, at least in the model. A user with no grace earned none until it had gone 2 s without a pile, and each pile began those 2 s again. So one stall of 20 ms a second kept a service a flood for good.
`TestAServiceThatHasBeenOverThePeakIsNotHeldBackAfterwards` shows it: five seconds after the overload, the service waited up to 175 ms beside a light user. It now earns grace whenever it is served promptly, and waits under 40 ms.
A flood that moves among three nodes is piled up at each for a third of the time, which spends more than it earns.

On real nodes the result is **not clear**. These builds ran in turn, with `TestOverload` on other cores and the same disk, and the host took CPU away in the second pair.

| p99, ms | Before | After |
|---|---|---|
| The service alone | 532, 50, 46 | 31, 95, 35 |
| Beside the steady user | 214, 154, 170 | 301, 569, 43 |
| Alone again, when nothing can hold it back | 144, 385, 98 | 184, 251, 183 |
| A steady user beside a real flood | 24, 165, 49 | 22, 37, 49 |

One run of the new build shows no hold, and none of the old. But the other two are worse than any of the old, and the third row is as slow as a hold would be. A count of held requests would tell the two apart, and was not taken.
A service that is piled up for over a fifth of the time still counts as a flood.
