# A cancelled read blamed a healthy range

**Found by** an independent test of the HTTP API.

**How it showed.** A caller closed its sending side after its request, as `nc -N` does. All of 30 scans got 503, which said that a range "did not answer in time".

**Cause.** A node cannot tell that from a caller that has gone, and cancels the call. The router worded every end of a call's context as a timeout.

**Fix.** The error of a cancelled call says that the caller cancelled or hung up. Serving such reads was the other option, but a node would then finish every long read whose caller has gone.

**Test.** `TestCancelledCallBlamesNoRange`.
