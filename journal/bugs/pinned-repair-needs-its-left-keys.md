# A repair of pinned keys was too old, because the keys that it left were not pinned

**Found by** an independent model that repaired a billing service by the manual.

**How it showed.** The operator pinned `invoice/` and `account/`, and the window passed. The rewind with `--leave counter/` was refused as too old, and without it for writing outside the spans. Whole transactions could never be taken back.

**Cause.** A version says how many writes its transaction had, but not where. The plan reads the left keys to account for the rest, and the job pinned them.

**Fix.** What follows was [made stricter later](expired-leave-halves-a-transaction.md). If that history has gone, the job pins only what it may change. The plan searches the other pinned keys, and refuses a transaction that it finds there, as it would inside the window. It takes the others back, with their dependents kept or discarded as asked.
Nothing can show any more that their other writes were all in the left keys, so they are counted and listed as cut, and the preview warns of that.

| Option | Why not |
|---|---|
| Tell people to pin the left keys too | They do not yet know which those are when they pin. |
| Call the transactions whole | One that also wrote in a prefix that nobody thought of would be halved in silence. |
| Refuse, and point to `--dependents cut` | That also stops keeping the transactions that good writes build on. |
| Let a pin hold every range's index of changes | A pin of one tenant's keys would cost the whole cluster, and it would not help pins that exist. |

**Test.** `TestPinningTheDamageIsEnoughToRepairIt`.

**Cost.** Such a repair reports cuts even when the left keys explain them all.

The first try went on whenever the left keys were too old. The simulator then showed, in one seed of a thousand, a rewind that had been whole being listed later with cuts, as its history expired range by range.
So the plan goes on only if pins cover its spans, and the listing of a rewind that cut nothing is too old as before (`TestWholeRepairIsNeverListedAsCut`).

The second try broke `TestUnderFaults`, which had not been run first: its rewinds of the pinned keys leave an unpinned prefix. It also gave up on all the left keys when only some had lost their history, and took a passing scan's pin for enough.
The plan reads those left keys that are pinned, and only named pins count. That test and its checker are unchanged. The simulator's checker, which knew only "too old" here, accepts the extra cuts for a rewind outside the window whose spans are pinned, and demands the same data.
One more seed had a left key inside the spans and outside the pin. The job was recorded, and failed as it looked there for a match. So all of the spans must be pinned.
