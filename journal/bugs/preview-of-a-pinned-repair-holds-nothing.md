# The preview of a pinned repair held no history if it left keys

**Found by** an independent model's test of the core.

**How it showed.** Only the damage was pinned. That pin was released while the command waited at its prompt, and the confirmed repair was too old, for good.

**Cause.** The preview pinned its spans and its left keys together, and went on without a pin when the left keys had no history. The console did the same.

**Fix.** Both then pin what can be held. Such a pin stands for the named one when the job is recorded and planned, as the job's own already did.

**Test.** `TestAPreviewHoldsAPinnedRepairThatLeavesKeys`.

**Cost.** Two more requests for such a preview.
