# A large HTTP write waited for its own memory

**Seen.** With `--memory 512MiB`, a body of 18 MB was refused for want of memory for as long as it was tried.

**Cause.** The node counted the body in its room for large requests from clients, and then sent the write on as a client. At first it had gone over a node's
connection, which has other room. Moving it to a client's, [to save CPU](../http-api.md#cost), made it need the room that its body held. The test of large requests used the default memory, where both fitted.

**Fix.** Bodies have room of their own.

**Test.** `TestLargestRequestsPassAndLargerAreRefused` now runs with 512 MiB.
