# A slow body held its memory long after its request had timed out

**Found by** reading how bodies are received. No release had it.

**Cause.** Each 64 KiB had ten seconds, and nothing bounded the whole. So a caller could hold the room for the largest transaction for an hour, for a request that could only fail.

**Fix.** The node stops reading once the request's time is up.

**Test.** `TestBodyThatOutlastsItsRequestIsNotReadToItsEnd`.
