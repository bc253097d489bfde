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

## The cases that are refused

Format 1 recorded too little to keep every transaction whole. A filtered rewind, or the undo of a rewind of format 1, is refused where its result depends on what is missing.
With `--dependents cut` it goes ahead key by key, as release 0.1.0 did.

| Not recorded | Refused when | What else to do |
|---|---|---|
| Which writes a rewind took back | A write that it concerns lies under a version of such a rewind | Go back no further than that rewind's commit, or rewind its keys without a filter. |
| That an import's rows stand alone | A row tagged `import:...` would stay or go only because of another in its batch | `cut` decides each row by itself. |
| The span of a span delete | It would revive a key, and a later deletion that stays lies beside it, with no untouched key in between | Leave those keys. |

A later rewind can take back a rewind of format 1 together with the writes beneath it. Its undo is refused if the old rewind would stay off while one of those came back, as after a new write to any of the old rewind's keys. `cut` decides each key by itself.

Two things left no trace. A batch that was imported under a tag of the user's own counts as a transaction, and is listed if it is kept or discarded.
A span delete that found no key at all does not keep a key from being revived, so a preview warns whenever it revives one from a deletion of format 1.

### Span deletes that a split mislaid

A split of release 0.2.0 could leave the record of a span delete that had just been made with the left half alone. A repair then revived keys beneath it.
When it starts, each node finds the records that reach past their range, and has them logged by the ranges that they belong in, unless those are abandoned. Its log says when it has finished, if it had any.

- Until every node has finished, a repair or an undo that could revive a deleted key is refused, unless the cluster has never split a range.
  Once every node has run this release, it waits instead of being refused. It also waits if that becomes true within 3 s of its start, or within 20 s of a restart that interrupted it.
- If a rewind of its keys has come in between, nobody knows whether that took the deletion back. A repair of a key beneath it is refused, and so is an undo of that rewind.
  With `--dependents cut` they go ahead, and the deletion counts as it stood at the split.
- A record that had left the window by then may have been collected. So a pinned repair or undo is refused if it could revive a key from a deletion that old,
  unless every key before its spans is pinned too. With `--dependents cut` it goes ahead.
- A record cannot be found if that release split the left half again within it, or if every replica that had it was replaced before this build started beside it.
  Nor can it if the nodes that had found it were removed before they could send it.

### How far back history counts as old

`ebb undo` takes the same flag, the console offers it beside the refusal, and Go programs set `RewindPlan.AcceptOldHistory`. `--dependents cut` does not stand in for it.
The cases above are refused even with the flag.

An undo reaches as far back as the rewind that it undoes went, and as any other rewind of the same keys in between.

| The cluster | History counts as old until |
|---|---|
| Began with 0.3.0 or later | Never |
| Came straight from 0.1.0 or 0.2.0 | Every node has run this release, or has been declared lost |
| Came from those by way of 0.3.0 | That upgrade ended |

Release 0.3.0 recorded that moment only if the cluster had split a range by then. Otherwise Ebb takes the last change of the settings under 0.3.0, plus a minute.
It does the same for a cluster that began with 0.3.0 and has none of its founders' folders left.
