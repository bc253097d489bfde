# A form that was held up stopped a fix that had since been shown running

**Found by** an independent attempt to break [the tickets of the console's forms](console-form-lands-late.md).

**How it showed.** "Stop the fix" took effect with a void ticket, or with none. So a copy that a proxy had held for up to 10 s could stop a fix after its page had shown it running, and leave the rest of the damage in place.

**Cause.** A cancellation used up its ticket in the transaction that ended the job. A fix is only marked there, and its runner ends it later, with no ticket in its context. Fixes and tickets were built at the same time.

**Fix.** The transaction that marks the fix uses up the ticket.

**Test.** `TestFormStopsNoFixThatWasSinceShownRunning`.
