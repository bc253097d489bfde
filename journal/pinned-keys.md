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

## The finer rules, at `8fa4fda2`

Suppose that a rewind committed at 15:00 and went back to 14:00. To undo it, Ebb needs the history from 14:00, so pins hold more than you ask for:

- A pin at the rewind's commit starts at 14:00 instead. If any of its spans has already lost that time, it starts a microsecond before the commit.
- Any other pin from before the commit, such as one from 14:30, also keeps whatever its keys still have from 14:00. Only the undo can use that extra history. The keys need not be the rewind's, since its transactions may have written anywhere.
- If the rewind listed over 100,000 keys, a pin also holds the keys between those. Its user must be that rewind's, an administrator, or have the `history` right over them all.

The preview of an undo, or of a repair that relies on pins, takes its own hold on the pinned keys whose history its user may read. So releasing a pin may free nothing until that preview and its rewind have ended.
It does so only if that fits in the 8 MiB below.

There can be 1,000 named pins, and as many for scans and for previews. Past that, each user may still have 20 of each kind.

Ebb keeps the list of pins small by **widening** a large pin into fewer spans, which then hold more history than you asked for.
A pin is widened until it has at most 256 spans, whose bounds take at most 64 KiB. Once all pins together take 2 MiB, that falls to 1 KiB.
A pin outside the window cannot be widened beyond what other pins hold, so a large one is refused once all pins take 8 MiB.
