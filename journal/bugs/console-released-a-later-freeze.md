# The console released a later freeze of the same name

**Found by** an independent test of the clients. 0.4.0 has the bug too.

**How it showed.** A freeze was released, and another was added under its name. The first page's Release form, sent again or from a stale tab, ended the new one.

**Cause.** The form had only the name.

**Fix.** It also says when its freeze was added, and the meta range releases no other. The request had that field already. The Go client gains `Freeze.Added` and `UnfreezeIf` to reach it.

**Test.** `TestConsoleReleasesOnlyTheFreezeThatItShowed`.
