# Printed commands had a placeholder for their spans

**Found by** an independent trial by a billing engineer, and one of the console.

**How it showed.** The undo of a draft of 100 invoices printed `ebb fix SPANS --only-tag fix:1 …`, which does not run. The undo of a fix that had been redone printed no way to finish at all.

**Cause.** Any plan of over 20 spans was printed with that word, on the assumption that the user had typed them. A draft's spans are an outline that nobody typed. The second offer looked only one record back for the fix.

**Fix.** The revert of a fix's tag names all the keys that the user may repair, since the tag is on nothing else, and it follows undos back to the fix. Other commands repeat the files of keys that the running command was given, or spell out up to 500 spans. Only more than that, from a pipe or an old record, leave the placeholder, and the line then says so before the command.

**Tests.** `TestUndoOfAWideDraftPrintsACommandThatRuns`, `TestAdviceNamesAFileOfKeysAgain`.
