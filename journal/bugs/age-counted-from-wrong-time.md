# An age was counted across a step or a pause, while the time was wrong

**Found by** an independent model's test of the core, and by following a lead from another's reading.

**How it showed.** In each form `--as-of` with an age gave the wrong version, and a rewind was accepted.

| Form | Error |
|---|---|
| Every wall clock went a minute fast, time followed by a step or a full stop, and the clocks were mended. The age reached to before all that. | A minute late |
| The wall clocks went wrong again just after a step. The age landed in what the step had skipped. | Up to the step |
| Every machine was paused for a minute, and the age reached across the pause. | A minute early |

**Cause.** `Ago` asked only whether the result lay in a doubt, and excused an open one while the time was seen to be wrong. But an age also needs the present to be right, or else time to have run evenly since.
And an open doubt hid an ended one: the two merged on record, and a node that had no record of the open one yet left the others out.

**A first fix** spared some ages while the time was wrong: those inside the open doubt, and all of them beside a majority that was taken to have been stepped.
An independent model's test of that fix found that ages still missed a pause of every machine in three ways, by 20 s each. An age inside the doubt could also be 5% off, while the time slewed.

| Form | Why it was spared |
|---|---|
| The age landed in the 3 s before the pause. | A doubt begins at the last confirmation, so the pause is always inside it. |
| One wall clock of three had yet to be put right. | That looks just like a stepped majority. |
| Two nodes of four were dead. | Half of the clocks cannot refute the time, which was taken for a correction. |

| Option | Verdict |
|---|---|
| Spare an age from when the time was first seen to be wrong | It needs a new record, and leaves the slew, a second pause and the second form. |
| Spare none while a doubt is open and any clock in reach disputes the time | Built. |

**Fix.** An age is refused if it lands in a doubt. While one is open and no majority bears the time out, every age is refused, unless all the clocks in reach agree and the time has been steady since the doubt began.
The first fix asked for steady time since the age's moment. With half of the nodes down, that refused every age past the last full restart.

**Tests.** `TestAgeDoesNotCountFromWrongTime`, `TestOpenDoubtHidesNoEarlierStep`, `TestNoAgeMissesAPauseThatTheWallClocksShow`, `TestAgeInsideAnOpenDoubtIsNotOff` and `TestAgeAcrossAFullStopWhileHalfOfTheNodesAreDown`, with two planted faults.
Four checks had required an age to work while the time was wrong. No node can tell their cases from a pause, so they now require a refusal, or a right age once the clocks agree.

**Cost.** While most wall clocks are over a second from the time, only timestamps and `now` work. The second release promised ages then.

**What an age still rests on.** Most wall clocks. It misses a pause of every machine until most of those are put right.
