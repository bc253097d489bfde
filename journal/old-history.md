# Repairs of old history need consent

## The problem

Three known issues had one cause: releases 0.1.0 and 0.2.0 stored too little about span deletes. The first [kept no record](bugs/repair-revives-keys-purged-before-upgrade.md) of one that found no key.
The second could [lose a record in two splits](bugs/mislaid-span-deletes-outlive-the-upgrade.md), and [did not tie one to its transaction](bugs/undo-overlooks-a-span-delete-elsewhere.md). What remains looks the same as a history with no such delete, so no planner can find these cases.

## The decision

A filtered rewind or an undo that reaches before cluster version 3 is refused, unless its request accepts the risk. The node that records the job checks, so old clients and `--no-preview` are covered.
`--dependents cut` was not reused for this, since it also changes the result.

An undo's own time is just before the rewind that it undoes, which says nothing of the transactions that it switches. Those go back to that rewind's time, and further if it took back another rewind. `reachOfUndo` follows the records.

## Finding when a cluster reached version 3

Release 0.3.0 never stored that. Too early a time lets wrong answers through, and too late a time refuses sound repairs.

| Evidence | Use |
|---|---|
| The history of the settings' record | The meta range keeps one minute of it. |
| `MendedAt` | It follows the rise on every node, but is set only if a range had split. Used where it is set. |
| The settings were last written by `init` | Then the version never rose. Used. |
| The last write of the settings | No earlier than the rise. Used otherwise, with a minute for nodes to hear of it. |
| Take every cluster at version 3 as having no old history | Wrong for one that was upgraded twice within a window, or has a pin. |
| Take all history before version 4 as old | It refuses every repair across this upgrade, and programs of 0.3.0 cannot give the flag. |

The last write of the settings has a false alarm that matters. A team whose cluster began with 0.3.0 has an incident, lengthens the retention, and upgrades; its repair would then be refused.
One more trace settles that: from 0.3.0 on, `init` reserves each founder, and the file stays in its folder. A founder that has it records that there is no old history.

## What it costs

After an upgrade straight from 0.1.0 or 0.2.0, every filtered repair needs the flag until each node has run this build or is declared lost. Until then an old node could still be writing among other old nodes.
In a cluster that ever had old history, an undo reads all the rewinds' records once more. Other clusters pay one comparison.
