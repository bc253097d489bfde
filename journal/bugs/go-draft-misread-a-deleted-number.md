# A Go draft misread a deleted number, made two rests, and hid erased keys

**Found by** an independent test of the clients, which ran the same functions through `Update` and through a draft, and compared the three clients' code.

**How it showed.** After a deletion and adds that summed to 0, a drafted function read the key as absent, though the commit leaves `0`. Two calls of `Draft.Rest` gave two drafts, and committing both made each correction twice. `DraftReader.Scan` left out erased keys, and a function could not learn of that.

**Cause.** The overlay took a sum of 0 for no add. Only `Commit` remembered a rest. The reader dropped its listing's erased spans. Python and TypeScript had none of these faults.

**Fix.** The overlay notes that there was an add. A draft has one rest, which `Rest` and `Commit` share. `DraftReader.Erased` returns the spans. None of it has a cost.

**Tests.** `TestDraftReadsADeletedKeyWhoseAddsCancel`, `TestDraftHasOneRest` and `TestErasedKeyHoldsUpNoOtherFunction`.
