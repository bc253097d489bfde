# An etcd transaction that deleted 13 large values was applied and answered DataLoss

**Found by** independent models' tests of the clients and of the limits.

**How it showed.** Deleting or listing 13 to 16 keys of 4 MiB failed, though the answer had no values. 12 and 17 worked.

**Cause.** Up to 16 keys were fetched in one get, values and all, and a range answers at most 48 MiB. More came by a scan, which fetched every value if any one was wanted.

**Fix.** One get takes up to 12 keys. Beyond that, the keys whose values are wanted have a scan of their own.

**Test.** `TestTransactionsOnManyLargeKeys`, in `test/etcd`.
