# The drill failed when its rewind was rightly refused

**Found by** `TestLedgerUndoesChainsThoughItsCoordinatorsDie`, once, under the race detector.

**How it showed.** The preview found 75 good transactions to discard. The rewind was refused: "152 good transactions would be discarded, and the limit is 150".

**Cause.** A preview sets the limit to twice what it found, and the drill ran the preview's plan. The test kills the coordinator, and good payments go on building on the damage until another node has taken over.
The damage was 0.6 s old at the preview, so a takeover of a little over 0.6 s doubles the count. Ebb did what it promises, and the test depended on the machine's speed. With a pause of 2 s after the preview, it failed twice in two runs.

**Options.** The drill could preview again, as a person would. But it kills a coordinator in every try, so the second could be refused too. A larger factor only moves the edge.

**Fix.** The drill lifts the limit. Its audit was already stricter than that: the discarded transactions must be exactly those that its own journal gives. With the pause it passed three times in three.
The simulator and the black-box test set limits and check the refusals against a model, as before.
