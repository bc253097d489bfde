# Where every lock was slow, a few transactions starved current reads

**Found by** an independent test of the core. With round trips of 120 ms, and 15 transactions a second that shared no key, 13 of 16 current scans over 16 ranges ran out their 10 s. Release 0.4.0 did the same.

**Cause.** A request gave up its place behind any lock that was 100 ms old, since that seemed stuck. There every lock lasts longer, so new ones kept passing the read. Its first holds also expired while other ranges waited.

**Fix.** A leader notes how long its last three committed locks lasted. Twice the shortest, up to a second, is how old a lock must be to seem stuck, and holds last longer by about as much.
In the simulator seven scans of eight had failed. Now none did, and the slowest took 7.2 s.

A read also becomes young again at each node that it tries. Sending its age brought the slowest to 6.0 s, and was left out: a node of 0.4.0 refuses a request with a new field.

**Cost.** Nothing where locks last under 50 ms. Elsewhere a lock that is really stuck can hold up writes of other keys for a second, and not 100 ms. Writers wait for the scans that now succeed.

**Test.** `TestTransactionsDoNotStarveACurrentReadOverLongLinks`.
