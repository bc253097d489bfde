# A Go draft that was committed twice applied a correction twice

**Found by** reading `Draft.Commit`, before any release.

**How it showed.** A transaction that appended to a value was left out of the first fix, run again, and committed in the second. Calling `Commit` once more, as a program does after an error, appended again.

**Cause.** Each call began with the first draft. Its receipts say only that the transaction was left out, so its function ran again, over a value that was already corrected.

**Fix.** The draft remembers its latest rest, and a further call goes on from that, where receipts do answer. If it has grown since, the call is refused.

**Test.** `TestDraftThatIsCommittedAgainRepeatsNothing`.
