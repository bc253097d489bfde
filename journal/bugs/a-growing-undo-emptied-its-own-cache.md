# A growing undo emptied its own node's cache, round after round

**Found by** a reader of [the undo's caches](../the-undos-caches.md), who gave a plan so little memory that it met its node's cache. No release has it, and no answer was wrong.

**How it showed.** Under traffic, three of six later rounds read all 13 slices from the ranges again. The fence's round could be one of those, which is what the caches are there to prevent.

**Cause.** A cache fills whatever the node's plans leave. When a plan then grew by a byte, the cache gave way by a whole round, and on a coordinator that was the plan's own.
The next look-up counted the lost slices again, which filled the cache to the brim for the next byte. It takes a plan of over a third of the plans' memory, and a cache that has the rest.

**Fix.** The cache gives way an item at a time, oldest first, so pages go before slices. The same rounds read 2 or 3 slices each. A slice that is lost is still counted whole once, before it is refused.

**Test.** `TestAGrowingPlanTakesOnlyWhatItNeedsFromTheCache`.
