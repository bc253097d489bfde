# A freeze took the lines of a table for keys

**Found by** giving `--keys-from` files as people save them.

**How it showed.** A table headed `id,reason`, a JSON array, or a key with a trailing or zero-width space froze keys that nobody writes, and exited with 0. Meanwhile one column headed `key`, tabs under a header, and a title were refused, and Windows-1252 was refused with advice to use a flag that the command lacked.

**Cause.** Key lists had a reader of their own, which guessed, and the user had no way to say what a file was.

**Fix.** [One reader](../one-reader.md) with one set of flags. Commands look the listed keys up and say how many are unknown. A freeze of none that exists is refused.

**Tests.** `TestKeyLists`, `TestAListOfOtherKeysFreezesNothing`, and `TestShownKeysAndSpansReadBack`, which now reads whole listings. `TestListsAreReadExactlyOrRefused` and `TestOneColumnOfKeys` expected some tables to be refused, and now expect their keys.
