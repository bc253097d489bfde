# The black-box test deleted a wider span than its model did

**Found by** a run of `TestUnderFaults/etcd`, in which an undo counted one transaction more than the model. No value was wrong.

**Cause.** For a span of one key, the etcd traffic deleted up to the next key, and the model just that key. A rewind of listed keys then switched the key and left the gap, so the span delete was still off there.
The store was right. The first guess, a fault in counting cuts, was wrong.

**Fix.** The etcd traffic sends the same span as the native traffic and the model.
