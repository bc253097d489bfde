# An aborted repair left a fence that stopped its keys for two seconds

**Found by** looking for why [rewinds of busy keys queued longer than at 0.5.0](../callers-that-hang-up.md#a-stray-fence). Now and then an attempt waited 1.9 s for the fence of another that had been aborted already.

**Cause.** An abort turns away its attempt's fence if that is still queued or on its way. But it did so only where it found a fence, or nothing at all. A range that had the attempt's pieces and no fence yet took a third path, which only dropped the pieces.
The fence was then logged, and stood until it was overdue. Release 0.5.0 has the same gap. Fences now wait twice as long for locks, so more of them are still queued when the abort comes.

**Fix.** A resolve that finds no lock always turns the attempt away.

**Test.** The last script in `staging.txt`, in `internal/kv/replica/testdata`.
