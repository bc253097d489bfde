# Clients of 0.3.0 left out erased keys in silence

**Found by** an independent test of backups and the upgrade.

**How it showed.** After an erasure, `scan --as-of`, `export` and `diff` of release 0.3.0 exited with 0, and gave fewer rows than before.

**Cause.** An answer names the erased spans in a field that came with 0.4.0. An older client skips it.

**Fix.** A client states its versions when it connects. If they end before 4, the node replaces any answer that names erased keys with a refusal. That is done where answers leave the connection, so it covers every kind of request.

**Cost.** Such a client cannot read across an erased span, even in the present. It must be rebuilt, or read around the span.

**Test.** `TestAClientThatCannotNameErasedKeysIsRefused`.
