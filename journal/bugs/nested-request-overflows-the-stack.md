# A nested request from any user overflowed a node's stack

**Found by** an independent model's reading of what Ebb assumes of its libraries.

**How it showed.** One etcd transaction of 19 MiB, nested in itself, ended the node. On a 32-bit build a login that claimed 4 GiB did, with no token.

**Cause.** The walk that bounds a request's parts counted each level from zero, and had no depth. The length became a negative `int`.

**Fix.** The walk stops at 32 levels, passes its remaining allowance down, and refuses groups, which nest too. Every etcd request is walked, with a limit that fits etcd's.
Lengths are bounded before they become an `int`, in both protocols.

I assumed that no message of Ebb's own contains itself, and wrote a test to keep it so. It failed at once: `Outcome` does. Requests under 800 KB had not been walked,
and the generated decoder has no limit on depth. So every request over 2 KiB is walked.

**Cost.** One pass over the fields of such a request.

**Test.** `TestNestingIsBoundedBeforeItIsDecoded`, `TestADeeplyNestedRequestIsNotDecoded`, `TestATransferWhoseSizeMayNotFitAnIntIsRefused` and `FuzzTxn`.
