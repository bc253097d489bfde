# The preview of a pinned repair held no history if it left keys

**Found by** an independent model's test of the core.

**How it showed.** Only the damage was pinned. That pin was released while the command waited at its prompt, and the confirmed repair was too old, for good.

**Cause.** The preview pinned its spans and its left keys together, and went on without a pin when the left keys had no history. The console did the same.

**Fix.** Both then pin what can be held. Such a pin stands for the named one when the job is recorded and planned, as the job's own already did.

**Three more forms.** An independent model's test of the fixes to pins lost a list of over 100,000 keys, an undo of part of a transaction, and a repair that left every unpinned key, in the same way.
The list's preview asked for its whole outline and got no pin. The other two search pinned keys that are not their own, which their previews did not hold.
Such a preview now holds all that people's pins hold at its time, and keeps as much as they do. An undo's or a repair's job takes that over.

**A wrong guess.** Holding the history was not enough for the undo: its search tried only the keys of named pins.

**Tests.** `TestAPreviewHoldsAPinnedRepairThatLeavesKeys`, `TestAPreviewHoldsThePinsThatItSearches`, `TestAPreviewHoldsAPinnedList` and `TestAJobTakesOverWhatItsPreviewHolds`.

**Cost.** Up to three more requests for such a preview, and one at least for every undo's. A released pin's history stays until those previews and their jobs end.

**What a test of the wider hold found.** Past the window each preview of an undo copies the spans of the named pins, and the console keeps the copy for 15 minutes. With 60 pins of 250 keys and 12 previews, a node of 512 MiB peaked at 410 MiB
in place of 151, and a small `pin add` took 1.6 s in place of 0.1, on a crowded machine. With 280 such pins, or after 8 to 15 copies, a preview held only its own keys, and did not say so.

**What is left.** Its undo is then refused for good, unless it may cut, if the named pin is released at the prompt. `TestPreviewLosesItsUndoOncePinsFillTheirRoom` is expected to fail: 32 pins take 2 MiB,
and the fourth copy passes the 8 MiB that [all pins may take](pins-stall-nodes.md). The undo passes with no earlier preview, with twice the room, or if the pin stays.
My first test showed it under only some seeds: the undo also passes if its job runs on the node that still keeps the preview's plan. So the test restarts the nodes. None of these was built:

| Option | Why not |
|---|---|
| More room for previews | It only moves the limit, which keeps the meta range's leader alive. |
| Widen the copy | It would claim keys whose history has gone. |
| Refuse the preview | Other tenants' pins would then stop an undo whose own pin nobody means to release. |
| Copy only the pins that meet the undo's keys | The rest of a transaction may be under another pin, and one such pin can be too large. |
| Have the preview name the pins, and keep a released one while it is named | That removes the cause. It is a new stored form, and changes what every reader of pins goes by. |
