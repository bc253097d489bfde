# The list of conflicts showed wrong balances, and called them damaged after a full repair

**Found by** an independent model's test of the console, on 40 accounts kept with adds.

**How it showed.** After a rewind by tag, every account said "Left alone", though the rewind had changed it, and "going back before
the damage" was given as 52,801 for a balance that would stay at 16,777. With all the bad transactions gone, 35 accounts could still be ticked.

**Cause.** The page showed `Change.Undamaged`: what the key held just before the first chosen write that stays. For a key that is
put, that is what taking the write back gives. For a key that is added to, it has the bad adds beneath, which are gone, and lacks
the good ones above. A conflict counted as settled only if the key held that value again, which a balance never does.

**Fix.** `view.Conflicts` asks for the changes of the plan that would take back the rest, and looks each key up in them. So the figure
is the one that the page's own link gives, and a key which that plan does not change is settled. A row shows what the rewind did
apart from what can still be done. `ebb rewinds ID --conflicts` uses the same code. Replaying the key's own chain would have been cheaper, and
wrong: a payment that goes with its invoice also takes its add out of the balance, and only a plan knows that.

**Cost.** The list makes a plan with `--dependents undo`. If that is too large for the node, the figure is given as not known.

**Tests.** "shows the conflicts of balances that are kept with adds", in `test/console/truth.test.js`, and `TestConflictsAsTheyStand`, in `cmd/ebb`.
