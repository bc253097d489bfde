# A test wanted an answer within the timeout that ended its call

**Found by** an independent model's run of `.ci/run` at a load of about 120.

**How it showed.** In `TestInit`, `ebb get --timeout 300ms` at nodes with no cluster did not say "ebb init".

**Cause,** by reading. That advice is a node's refusal, and a client keeps trying such a node, which may be about to join. So the test gave a short timeout only to end the call.
But the dial, a handshake of two round trips and a lookup had to fit into it too, and a client that has heard nothing can only say that nobody answered. I could not
repeat the failure: 13 runs on one core beside 12 or 40 busy loops passed, since Linux favours processes that have slept.

**Fix.** The call gets 3 s. The test asserts what it did, and no promise names 300 ms. Failing at once when every endpoint is empty would need no timeout, but would break programs that start beside a new cluster.
