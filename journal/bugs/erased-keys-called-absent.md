# Previews and listings called erased keys absent, or outside the spans

**Found by** trying each command on a hidden prefix.

**How it showed.** A preview warned that there was no key in an erased prefix. `ebb transactions --all` said that a transaction had also written outside the spans. An import of an erased key said that importing again was safe.

**Cause.** Ranges leave erased keys out of their pages. The client took an empty page for a vacant span, and took every write that a transaction's count had and its listing lacked to be elsewhere.

**Fix.** A span with erased keys is never called vacant. If a transaction is older than an erasure in the spans, its missing writes count as `unlisted`, and not as `elsewhere`. They cannot be told apart, since a purge leaves no trace of them.

**Tests.** `TestErasedKeysAreNotCalledAbsentOrOutside`, `TestImportOfAnErasedKeyIsNotToBeRepeated`.
