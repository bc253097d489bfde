# What a pin of the damaged keys cannot keep

## The problem

Four [known issues](../docs/known-issues.md) refuse a repair or an undo whose keys are pinned, once its time has left the window. None gives a wrong answer. Each earlier fix widened a pin for one more case, and the next test found another.

They have one cause. A pin keeps the history of keys, but these operations must also prove that nothing happened in *other* keys, and only the history of those says so.

| Issue | What must be proved | What is not recorded |
|---|---|---|
| [A late pin](bugs/pin-at-a-commit-loses-the-undo.md) | Another rewind did not switch the rest of a transaction | Where the transaction wrote |
| [An expired span delete](bugs/expired-span-delete-refuses-a-pinned-repair.md) | It lay in the left keys, or outside the other rewind | The same |
| [Previews that copy pins](bugs/preview-of-a-pinned-repair-holds-nothing.md) | As for the first. The copy is there to search for the rest. | The same |
| [A listed rewind](bugs/pinned-list-is-too-old.md) | The keys between the pins were not on the list | Which keys the rewind had |

## Options

None of these has been built, so their costs are from reading the code.

| Option | What it closes | What it costs |
|---|---|---|
| A pin also holds the spans of every rewind since its time | The undos | After one rewind of all keys, any tenant's pin holds the whole cluster's history, and can fill its disks. |
| Keep only the records of span deletes and of rewinds' switches, back to the oldest pin in the cluster | All four | A second threshold in each range, through splits, snapshots, backups and recoveries, and a way to read switches without the versions beneath them. |
| Record in a rewind's job where its cut transactions wrote | The first three, for undos | A plain rewind reads nothing now, and would have to search all keys for what it took back. The record would name keys, so erasures and rights would have to reach it. |

The second is the only one that removes the cause, and it would make the copies and the outlines in pins needless. It changes what a range stores, so it needs a cluster version and long runs of the simulator.
