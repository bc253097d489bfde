# A damaged manifest or a lost blob file gave a panic that named no file

**Found by** an independent model's test of the suspected bugs, from leads in the journal.

**How it showed.** With one byte cut off the manifest, a node started, served, and then panicked in a compaction: "invariant violation … out of order". With a blob file deleted or cut short under a running node,
a read panicked with "unknown metadata type: <nil>".

**Cause.** Pebble takes any bad record of its manifest for a torn write. Each start begins a manifest of two records, and only the second has the sequence number, so without it Pebble gave out numbers that its tables already had.
The panic was the lucky outcome. When the lost record is a flush, Pebble deletes that table and opens in silence, though the Raft log may have dropped its entries. For a blob file, Pebble 2.1.7, the newest, passes nil to its own reporter of damage.

**Fix.** After each sync of the manifest, the file `synced-manifest` gets its name, length and checksum, and is synced before Pebble goes on. A start refuses a manifest that does not match, by name. A blob file is checked as it is opened, and each of its blocks as it is read, before Pebble sees them.

| Option | Why not |
|---|---|
| Demand two whole records | It stops the panic, and misses the silent loss. |
| Refuse every torn tail | A loss of power during a flush would stop the node. |
| Compare the engine with where the Raft log begins | It misses reused sequence numbers. |

A folder that an earlier build wrote has no mark until its first flush under this one.

**Tests.** `TestDamagedManifestIsNotTakenForATornOne` cuts and flips at every byte. `TestBlobFileLostWhileRunningIsNamed`.
`TestHiddenDamageHeals` expected a cut log and a flipped manifest to start. Those cases are in `TestDamageStopsTheStart`, and the first test keeps them with their marks damaged too.

**Cost.** One more small fsync for each flush, compaction and ingestion.
