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

**Fix.** Nodes say since when their time has been steady, with no leap and no full stop. While most clocks contradict the time, an age is refused if it reaches past that, or past an ended doubt.
If the time is following those clocks, it is also refused if it reaches to before the open doubt, which may have begun with a pause.

**Tests.** `TestAgeDoesNotCountFromWrongTime` and `TestOpenDoubtHidesNoEarlierStep`, with planted faults. `TestAgesWorkBesideASteppedMajority` holds the other side.

**Cost.** When every wall clock is stepped, ages from before that are refused until the clocks are mended or the time is stepped. No node can tell that from a pause of every machine.

**What an age still rests on.** Inside an open doubt it counts cluster time, which may be running 5% fast or slow, and misses a pause that falls inside that doubt.
`TestAgeInsideAnOpenDoubtIsOff` is expected to fail: an age of 105 s lands 5 s late, and one across a pause of 40 s lands that much early.
Refusing every age while the time follows the clocks would close it. That takes ages away just when dates are refused too, and the second release promised them then. It has not been tried.
