# Undoing an undo said that it put back what it removed

**Found by** an independent model's test of the console.

**How it showed.** "It put back all 122 transactions", as it deleted 121 keys, 61 good payments among them, with no list of those.

**Cause.** The sentence went by whether the plan was an undo, and an undo switches transactions either way.

**Fix.** `view.OutcomeOf` follows the records to the first rewind. An even number of undos "takes back again", says how many other
transactions that rewind discarded, and points to its list. The commands and the console both use it.

**Tests.** `TestUndoingAnUndoSaysWhatGoes` in `cmd/ebb`, and "takes back one transaction of several" in `test/console/truth.test.js`.
