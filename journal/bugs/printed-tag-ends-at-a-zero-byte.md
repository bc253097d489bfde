# A printed command named another tag if the tag had a zero byte

**Found by** an independent model's test of the clients.

**How it showed.** An import under the tag `"a\x00b"` printed a rewind that a shell passed on with the tag `a`.

**Cause.** The byte was escaped for the shell, and no argument can hold one.

**Fix.** Such a tag, tag prefix or user is printed in double quotes, with `--quoted`.

**Test.** `TestPrintedTagSurvivesAShell`.
