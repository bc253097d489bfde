# An undo with `cut` revived a key beneath a span delete that stayed

**Found by** the simulator, in about one seed of 40,000 (4032785 at `b14c1fb`). The account's counts were right by chance, and a later preview showed the key.

**How it showed.** A plain rewind had switched a put off and a later span delete on. Its undo left the span delete on, since other rewinds had since switched it in other keys. Yet the put came back beneath it.

**Cause.** Ranges did not show the planner a span delete that a cutting rewind sets out to take back, as nothing could keep one. That stopped being true with the rule that
[an undo reverses no later rewind](repeated-undo-reverses-a-repair.md), which keeps all of a span delete that is overruled in any key.

**Fix.** An undo is shown those too.

**The first fix failed.** The undo then kept 28 transactions where the model kept 14. Such a span delete was now shown beside its own deletion, and held what lay beneath both. It is left out of the keys that it found.

**Tests.** `TestAnUndoThatCutsRevivesNoKeyBeneathASpanDeleteThatStays` and, for the second half, `TestASpanDeleteThatStaysWithoutItsDeletionHoldsNothingThere`. Each has a planted fault.

**Cost.** An undo with `cut` is sent more span deletes. That was not measured.
