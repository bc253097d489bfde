# Some gets took an erased key for an absent one

**Found by** naming an erased key in each command that takes a key.

**How it showed.** `ebb txn get ERASED put a x` committed. Through etcd's protocol the same transaction committed and then failed with `DataLoss`, and one of over twelve gets answered that the key did not exist. So did `get --after-rewind`.
A rewind's record also went on saying that an erased balance was below zero, and a transaction over HTTP did not name the erased spans that its reads crossed.

**Cause.** Replicas refuse gets and filter listings, and these gets are served as listings. The record was written before the erasure. The HTTP API added its notice only to operations that have pages.

**Fix.** The anchor's leader refuses a transaction that reads an erased key by name. The two callers that turn gets into a scan fail if it leaves a key out. Records are filtered as they are served, and a transaction's answer has the notice.
A replica cannot refuse every listing of one key, since a range's bounds or a page's end can cut any span down to that.

**Tests.** Those in `cmd/ebb/erase_edges_test.go`, and `TestErasure` in `test/etcd`.
