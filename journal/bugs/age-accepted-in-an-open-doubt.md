# An age named the wrong moment while a doubt was open

**Found by** an independent model's test of the fixes to ages.

**How it showed.** For about 2 s after `ebb clock step`, and for the rest of an upgrade, `rewind --to -6s` landed in the span that the step had skipped, and left the bad write. So did an age with exactly half of the nodes down, long after the step.
That second form was new with the fix before.

**Cause.** An age was refused only in a doubt that had ended, since time that is wrong and uncorrected still measures ages rightly. But a doubt ends some time after the correction,
and a node without a majority adds an open one, which swallows the ended ones that it reaches.

**Fix.** An open doubt spares no age that lands in it, and [few others](age-counted-from-wrong-time.md).

**Cost.** With half of the nodes down, recent ages are refused, as dates are. So are those since a step during an upgrade, until it ends.

**Tests.** `TestAgeIsRefusedJustAfterAStep` and `TestAgeStaysRefusedWhileHalfOfTheNodesAreDown`.

**Left as a cost.** The same test found that recent dates are refused while two nodes of four are down, which the manual had said only of a majority. Those two may be running, with the meta range, and have a doubt on record,
so the refusal stays. It now says how many nodes answer.
