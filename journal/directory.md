# The directory is soft state

**Problem.** Clients and nodes need the route of any of 80,000 ranges, the planner needs all of them, and status
needs to know which have no leader. A range's own log is the authority, so the directory is only a hint. Where
should the hint live?

| Option | For | Against |
|---|---|---|
| A record for each range in the meta range | Survives a change of leader. Any of five replicas can answer. | Every split, move and leader change is a replicated write. Losing one zone of three changes 27,000 leaders, just when the meta range may be electing. A leader must still report, since it can die between its own commit and the record's. |
| All of it on every node | Needs nobody while the meta range is down. | Each node's idle work grows with the cluster. |
| In the meta leader's memory, from reports | No writes, and one code path, which every change of leader exercises. | A new leader starts blind. One node answers every lookup. |

Only the third was built; the other two were rejected on paper. Rebuilding the picture of 80,000 ranges from 1,000
full reports takes 112 ms, a status over it 26 ms, and a lookup of 4,096 routes 0.7 ms (`go test -bench . -cpu 2
./internal/cluster/control`, on a busy machine). A new leader nudges every node, so it is blind for one round of reports.

**What that left to solve.**

- *One node answers every lookup.* Nodes cache what they fetch. Past 32 nodes a miss goes first to one of √n relays,
  so the leader sends the directory about √n times and not n.
- *No meta leader.* A node that misses asks every node for the report that it would have sent, and draws the same
  picture. Past 32 nodes only the lowest node that answers does so, for all. Status and `ebb ranges` use the same survey.
  With 3 of the meta range's 5 nodes killed for a minute, in a cluster of 12 processes, no request of 174,859 failed, and a
  new client's first write and count took at most 51 ms.
- *A range with no leader has nobody to report it.* Full reports also list the replicas that know no leader. Their word
  counts only for a newer descriptor.
- *A split is reported in two halves.* A gap or a missing leader counts as a fault only after 1.5 s, and a listing waits that long for it to close.

**Idle cost.** A report names the edition that the node has, and the answer leaves out what has not changed. One idle
node exchanged 3,074 bytes with the leader in 10 s among 8 nodes, and 2,409 among 64.

**A wrong guess.** Reports first went through the router like any request to the meta range, and a node that had
failed to report sent a full one next. The router tries every replica every 25 ms until one leads. Starting 1,000 nodes
with 80,000 ranges in the simulator took 235 s of real time, and the profile showed most of it encoding, decoding and
collecting reports that nobody would read. On real machines all that would have landed on five nodes in the middle of an
election. A node now sends ranges only to a leader that has asked for them, tries each replica once, and pauses longer
in a larger cluster. The same run then took 60 s, with the reporters at 1.2 s of CPU in place of 77 s.

**A term that never was.** One seed in 100,000 ended with status saying for ever that a range had no leader, while the range served. A clone had stood in term 5,
was the first to tell a new meta leader of the range, and was then thrown away. The range went on in term 4, and the directory refused its leader's reports as old.
A leader's own report now replaces any route of the same descriptor that names no leader. At worst a deposed leader is listed until it or its successor next reports in full.
