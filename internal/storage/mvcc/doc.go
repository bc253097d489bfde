// Package mvcc stores every version of a node's keys in one Pebble database, and reads them
// as of any timestamp.
//
// # Versions and markers
//
// A write adds a stored version. A rewind adds only a marker: spans, the timestamp R at which
// it committed, the timestamp T that it goes back to, and a rule. A plain one means
// that each key in the spans that was written after T has a new version at R.
//
//	time     10      20   T=25     30      40   R=50     60
//	a        a1      a2    |       a3      a4   (a2)
//	b        b1            |                              b2
//	c                      |       c1           (gone)
//	d        d1            |       gone         (d1)      d2
//
// The versions in brackets are not on disk. Stored versions and these together are a key's
// logical versions, and they are all that a reader sees. As of 55, a holds a2 (written at 50),
// b holds b1 (written at 10) and c is deleted. As of 45 nothing has changed: a holds a4.
//
// A filtered rewind or an undo switches only some writes. A key gets a version if any of its own is
// among them, and that holds the replay of those that are on: see package chain, and replay.go.
//
// # Fixes
//
// A fix's versions are staged beside the others before it has a timestamp (staged.go). Once it has committed, the
// iterator shows them as stored (overlay.go), so nothing above that tells the two apart.
//
// # Background work
//
// Settling writes a marker's or a fix's versions among the others, after which its record can be dropped.
// Collection deletes the versions that no read at or above the threshold can see, and
// that no rewind above it was made from. Neither
// changes an answer, so each replica does them at its own pace, in steps that may stop anywhere.
//
// # Finding changes
//
// A walk over the keys that changed in some window follows the replica's index of changes (change_index.go),
// and where that has a gap, skips the blocks whose timestamps are all outside the window.
//
// # Secondary indexes
//
// Each version that is stored or staged has postings, which say under which values its key may be found (postings.go).
//
// # Durability
//
// There is no write-ahead log: the Raft log is replayed instead. After a crash the engine holds
// a prefix of its committed batches, which includes all those before the last Flush.
package mvcc
