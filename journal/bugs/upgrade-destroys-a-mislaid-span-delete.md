# This build destroyed the trace of a mislaid span delete during the upgrade

**Found by** an independent model's check of recorded upgrades. The second way was found by reading.

**How it showed.** The second release mislaid some erasures. With two nodes upgraded, 100 listed keys of each tenant were rewound, and those nodes restarted. After the upgrade, 12 of 80 repairs revived an erased key.

**Cause.** A rewind of 64 pieces or more cuts a record by a set, and a set stays within its range. So settling dropped what reached past the range's end, or at version 3 hid it in a part that
[the mending](mislaid-span-deletes-outlive-the-upgrade.md) skips. The node had found the record at its start, but held it only in memory. A replica that left or was replaced before a restart took the trace with it likewise.

**Fix.** What lies past the range's end is read as a part by itself, which no marker meets. And a node keeps what it has found in `store/mislaid` until that is mended. Neither changes a range's own keys, so both builds answer as before.

The other places that rewrite a record keep the trace: a split passes it on, a snapshot copies it, and mending takes only the range's own keys. Collection is [bounded by a refusal](mislaid-span-delete-is-collected.md).

**Tests.** `TestSettlingKeepsWhatIsMislaid` and `TestMislaidRecordOutlivesItsReplicaAndARestart`. The first case now gives 0 of 80.

**What is left.** A node looks only when it starts and at version 3. It misses a copy that comes and goes in between, and a node that is removed takes its file along. Either matters only if no other node has the record.

**Cost.** One small file, on a node that has such records.
