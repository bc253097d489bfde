# After an upgrade, one later write kept a whole batch of an import from being taken back

**Found by** an independent test of upgrades and the operator's tools.

**How it showed.** The first release imported 500 rows, and one was overwritten. After the upgrade, a rewind of the import's tag took back none of the other 499, exited with 0, and advised discarding the good write.

**Cause.** Format 1 has no flag for writes that stand alone, so each batch counted as a transaction.

**Fix.** A rewind is refused if a row of format 1 that is tagged `import:...` would stay, or be discarded, only because of another row. The refusal names `cut`, which decides each row by itself, and so gives an import's exact result.

I did not treat such rows as alone outright. The tag is only a default, which any client could use for a real transaction. And it would change the ids under which stored markers name their exceptions.
A batch that was imported under another tag cannot be told from a transaction. It is kept whole, and listed.

The test that found this expected the first command to succeed. I ran a copy that demands either that, or a refusal that changes nothing and names `cut`, followed by the same final state.

**Test.** `TestRepairIsRefusedWhereFormat1SaysTooLittle`.
