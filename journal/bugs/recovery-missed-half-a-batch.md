# A recovery did not list the aborted part of a batch

**Found by** a lead from an independent test of the operator's tools, and then shown in the simulator.

**How it showed.** An acknowledged batch lost its decision after one of two sound ranges had heard it. The other's write was missing, outside every gap, and nothing was listed.

**Cause.** Any surviving write took a transaction off the list of stranded ones, since its count would then show a cut. Each write of a batch counts only itself.

**Fix.** A batch's write clears only the part that has it. That costs nothing.

**Test.** `TestRecoveryListsTheAbortedPartOfABatch`.
