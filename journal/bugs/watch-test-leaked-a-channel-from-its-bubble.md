# A test of watchers could crash the tests after it

**Found by** adding a second test like it.

**How it showed.** The tests of `serve/etcdapi` ended with "send on synctest channel from outside bubble". `TestALockedKeyStallsOnlyItsOwnWatchers` did so by itself with `-count=3`.

**Cause.** All routers on the real runtime share a pool of replies. The test left one there whose channel belonged to its bubble, and the next router to draw it crashed.

**Fix.** That package's test routers wrap the runtime, and so each has a pool of its own. The product is unchanged.

**Test.** The same test with `-count=3`.
