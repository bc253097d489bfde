# Later fixes hid planted faults from their scenarios

**Found by** a run of all the planted faults. Each is still a fault, so the scenarios were sharpened and none was replaced.

| Fault | What hid it | The scenario now |
|---|---|---|
| Starting too many snapshots at once | The log is [kept for a receiver](writes-outrun-a-snapshot.md), so it catches up anyway. But each copy takes 8 s and not one, and the sender keeps its log for all of that. | `TestManySnapshotsSlowerThanTheLog` demands that each copy take under 3 s. |
| Going on from the index at which Raft asked for a snapshot | The same. Seven of eight ranges are copied twice. | It demands one copy of each range. |
| A read across ranges that takes no holds, or passes a broken one | An acknowledgement [waits for the other clocks](../order-of-writes.md), so the second of two writes was no longer stamped below the first. | The first write is read before it is acknowledged, and the second follows that read. |
| A read as of now that passes a prepared transaction | The same wait, which ended only once the slow range had heard the timestamp. | Only that range's leader is deaf, and the wait leaves one node out. |

**A wrong guess.** A sender with a short disk keeps no log for its receivers, so that seemed a way to make the first fault show. But at this scenario's rate of writes the receiver then never catches up, even without the fault.
