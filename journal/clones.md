# Two copies of a node that run at once

This adds to [the restart rule](restart-rule.md), and supersedes its "copy that ran elsewhere" as the guard for two copies.

**Problem.** A disk is cloned, and the clone is booted under the same address while the original runs on: an IP conflict, a name that was
moved, or a pod that was replaced while the old one lived. The clone recalls and is admitted, as any old disk would be. But the original is still
admitted too, and a neighbour took whichever life had answered it last for the newest. So A with the clone, and C with the original, were two
majorities. In the simulator every seed lost a write, and a frozen leader that woke beside the original had a stale read confirmed by its echo.
The manual listed this as an assumption, though one ordinary operation on one machine breaks it.

## Options

| Option | Outcome |
|---|---|
| The clone looks for the original before it starts | Cannot work. They have one address, and a partition hides the original. |
| Each neighbour refuses the lives that it has seen replaced | Wrong, by hand. Two copies that both recall can reach A in one order and C in the other. Each is then admitted, and has one neighbour. |
| Order the lives, and keep the order in memory | Wrong in the model, in 114,000 states: a neighbour restarts, and meets the original first. |
| Order them by wall clock | Not built. Safety would not need the clock, but one wrong date would leave a node's lives in the future for good. |
| Admit a life by a change of members | Not built. It needs a leader, which is what a restart of every node lacks. |
| **Order the lives like ballots, on disk** | Chosen. |

## The argument

A life's id is the last one in its log plus a random 32 bits. A node that hears of a life refuses that neighbour's lower ones, and has it in its log before it answers a recall.

- A life that is admitted by recall has that promise from **every** other voter. So no lower life can be counted in any majority afterwards, for a vote, an entry or an echo. Whatever it did
  before, it did with a voter that then reported it. That is the case of a node that crashed and came back on an old disk, which the restart rule already covers.
- A life that is admitted by token or birth has the promise of one voter. A lower life needs that voter's answer, and never gets it.
- A higher life may always come, and then the first point holds for it.

A lease needs nothing more. A leader drops the original's promise when it adopts the clone, and its answer to the recall carries its clock past all that it has closed.

The voters change, so the promise has to travel. Each change of members names the highest life of every member, for the voter that comes. Without that the model went wrong in 151,000 states.
The acknowledgement of a change names them too, for the voter that goes, which may be a token's holder and the only one to know. Without that it went wrong in 7 million.
With both, 64 million states of a move and 29 million of three faults on any node were right. A move with a write outgrew the table at 470 million, with nothing wrong so far.

## Which copy goes on

Safety does not care, since either may begin a higher life and recall. Heartbeats tell a life that it is outranked, and whether the other has been heard lately.

- A life that no neighbour has adopted goes above at once. It is an old disk that has just started, so the later to start wins.
- One whose rival has been silent for a second goes above too. A revert with memory, or a clone that was thrown away, then needs no operator.
- One whose rival runs for three seconds exits, with the code on which systemd does not restart it. A supervisor that does restart it makes the two take turns, which is safe.

A life that nobody can reach displaces none, or a copy that was started by mistake at another address would end the node that serves.
But once any neighbour has adopted the clone, its heartbeats say so. Otherwise a neighbour with an old connection would keep the original for ever, and the clone would wait for it.

## What the checks changed

I first had answers to a recall pass the highest lives on as well, so that a neighbour could go back to an old disk beside an unseen original. The model passed, and the simulator did not:
told of the clone, the original began a higher life, and answered as the second old disk that it was. So that part went, and a node counts as an old disk while two copies of it run.

The model found one story that remains. A life is trusted before it has met any voter of a range, and a *backup* of it, which draws a lower id, is admitted there without ever being seen by it. Making trust wait
for a voter's answer only makes the attestation older. What an operator attests now includes that no backup is started beside the node. A clone of its present disk is safe.

A simulated revert brings back an earlier life, which neighbours now refuse anyway. So the random storms no longer show that the [signs of a revert](reverts.md) are needed. Their scenarios require that the node went by the sign, and not by being refused.

Once, by hand, on real processes behind a proxy: the clone waited while the old connections lasted. Three seconds after some were made again, the original exited, and the cluster was healthy.

`go run ./test/planted clone:` takes out each part. The cost is one record in the log for each life of each neighbour, and a recall waits for that sync, within the 880 ms for which a node does not vote anyway.
