# A repair or an undo that changed no key was skipped at the prompt

**Found by** an independent model's test of the clients.

**How it showed.** The undo of a repair of a span delete that had found no key said "It puts back the one transaction. There is nothing to change.", started nothing, and exited with 0. A later repair then revived the erased key. `--yes` worked, and the console offered no way to confirm.

**Cause.** Both took a preview of no keys for a rewind with no effect. But whether a transaction is in force decides what later repairs do.

**Fix.** Both ask if any key changes or any transaction is switched. A rewind without a filter counts no transactions, so one that changes no key still needs `--yes`.

**Cost.** Without a terminal or `--yes`, such a command now exits with 2, like any other that would have to ask.

**Test.** `TestPromptRunsARewindThatChangesNoKey`, `TestConsoleOffersARewindThatChangesNoKey`.
