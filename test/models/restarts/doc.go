// Package restarts is a model of the restart rule of internal/replication/consensus, small enough to search exhaustively.
//
//	go test ./test/models/restarts                             the quick searches
//	go test -tags long -timeout 3h -v ./test/models/restarts   all of them, with up to 5 GB
//
// With -v, each wrong rule prints the shortest story found in which it goes wrong.
//
// raft.go is Raft with changes of members, snapshots and a split; restart.go is the rule; faults.go has crashes, clean
// stops, old disks and unsynced writes; kills.go has a process that ends while its machine runs on;
// two_disks.go lets followers commit what their leader has not synced; clones.go has two copies of a node that run at once; and liveness.go has scripted outages. An old disk is any state that the disk
// could have had, or a copy with a stop record that someone can still vouch for. Trust is given whenever it is true.
//
// The model leaves out:
//   - time, so it shows that a range can recover, and not how soon;
//   - pre-votes, handovers, truncation of the log, tombstones, and relay.go, whose effect liveness assumes;
//   - more than one delayed request at a time, though votes and acknowledgements may all be late;
//   - the adoption of incarnations by heartbeat, which it takes to be in order;
//   - the emptying of a replica that is removed and added again, and a move among five voters;
//   - faults of a node once it has been cloned, and a clone together with a split, unsynced writes or a kill;
//   - unsynced writes together with a split, or among more than three nodes.
package restarts
