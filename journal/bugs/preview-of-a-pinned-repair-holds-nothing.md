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
in place of 151, and a small `pin add` took 1.6 s in place of 0.1, on a crowded machine. With 280 such pins, or after 8 to 15 copies, a preview held only its own keys, and did not say so. Its undo should then be lost if the named pin is released at the prompt, which was not run.
