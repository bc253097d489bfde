# A threshold for each key

**Problem.** A range had one threshold, so a pin of one key for 30 days kept 30 days of every key beside it.

| Option | Why not, or why |
|---|---|
| Split the range round the pin | Ranges never merge, and a pin may have 256 spans. |
| Each replica collects by its own copy of the pins | A replica with an older copy would allow a read that its data, from a snapshot, cannot answer. |
| Keep the threshold low, and add a higher one for other keys | Any code that forgot the second would read collected history. |
| Keep it high, and log lower ones for pinned spans | Chosen. Code that knows only the one number refuses too much, and is never wrong. |

The leader works out each key's threshold from the horizon, the pins and the one that it had, so none ever falls, and logs the result. A read is allowed if every key in its spans allows it.
A range that is pinned whole has no exceptions, and behaves as before.

Collection decides key by key, as it does under [markers](bad-disks.md#background-work). When a pin lets go, the replica looks again at all that was written since it. Records of span deletes are kept only if they reach into a pinned span.

**What it costs.** The index of changes follows the range's own threshold. A query below that, of the pinned part of a range, scans those keys. Keeping the index for it would have kept about a twentieth of the whole range's history.

**How we know.** A third of the property tests' seeds pin every key below a much higher threshold, against the unchanged model, so any use of the wrong number shows. The simulator reads and rewinds under narrow pins.
Of eight planted faults, losing the pinned spans at a restart was missed at first: the next entry from the leader brought them back. The scenario now stops every node.
