# A test's handler made its own server look dead

**Found by** an independent model's run of `.ci/run` at a load of about 120.

**How it showed.** Under the race detector, `TestCallsThatTimeOutAreNotCarriedOn` ended with "no answer, after 1 dials". On two cores beside ten busy loops it failed 6 runs of 12.

**Cause.** The test's handler made and encoded a 16 MiB answer on the goroutine that reads the connection. Instrumented, and with a sixth of a core, that takes longer than the
400 ms after which a client gives up on a silent node. The client was right to.

**Fix.** The handler answers from another goroutine. The sizes, the link's rate, the timeouts and the assertions are unchanged. Beside the same busy loops it failed 0 runs of 12.
