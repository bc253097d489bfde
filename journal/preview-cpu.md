# Local gains in a preview's processor time

[The results](repair-results.md) left a preview at 5.6 µs a transaction, against a target of 2.3. These changes alter no message, no stored byte and no plan. They reach 4.5 µs, so the target is still missed.

## Together

The ledger of [the record](figures-and-targets.md#repairing-a-ledger) was repaired on twelve nodes of an idle machine, by the two builds in turn.

| Seconds | Before | After |
|---|---|---|
| The preview's processor time | 17.0, 17.9, 18.6 | 13.5, 13.5, 14.9 |
| Activity, preview and rewind | 1.64, 1.72, 1.76 | 1.38, 1.25, 1.46 |
| The undo | 1.56, 1.55, 1.49 | 1.47, 1.76, 1.77 |
| The repair again, with no preview | 2.38, 2.20, 2.32 | 2.06, 2.32, 2.29 |

The last two read chains that a rewind has switched, so the largest gain does not apply to them. The undo was slower in two runs of three, and we did not find whether that is noise.

## One by one

Each row adds one change to those above it. A figure is the median processor time of eight warm previews of a million transactions on three nodes. The builds ran in turn, three times, on a machine with several times as much work as cores.
One build there differs from itself by a tenth, so **only the third change shows a gain beyond the noise.** The last column is what the profile had blamed on the code that was changed.

| Change | Seconds | Median | Share before |
|---|---|---|---|
| None | 2.89, 3.10, 3.29 | 3.10 | |
| Unpack a census in place, without copying each struct | 2.91, 2.92, 2.58 | 2.91 | 4% |
| Judge the rule once for a page, and copy no write onto itself | 3.00, 2.80, 2.67 | 2.80 | 3% |
| Only count a new record: a key with one chosen put of text and nothing beneath | 2.52, 2.26, 2.47 | 2.47 | 24%, with all other keys |
| Decode the index's usual change by branches, with few checks of bounds | 2.48, 2.26, 2.24 | 2.26 | 9% |
| Judge the writer of new records once, since removed as [wrong](bugs/one-transaction-counted-as-two.md) | 2.21, 1.96, 2.43 | 2.21 | 4% |
| Not kept: build with `-pgo` and the previews' own profile | 1.99, 2.08, 2.25 | 2.08 | |

Profile-guided optimization seemed made for so flat a profile. Its gain is within the noise, and its effect on ordinary requests was not measured.

## What went wrong

- The first comparison showed no gain at all. The five test programs had each built their nodes from the working tree, so all ran one build. That is where the figure for the noise comes from. `EBB_TEST_BINARY` chooses the nodes' program.
- We took the property test to cover the shortcut, since it compares the index with the versions. It caught neither of two faults planted there, so `TestNewRecordsCountAsTheirVersionsDo` was added, which catches both.
- A third fault let the shortcut run beside span deletes, and was not caught either. A span delete that passes over a record gives it a second write, so by our reading that guard matters only for one whose state was lost in an upgrade. It has no test.

## What is left

Merging the index is a quarter of the time, reading it by time a sixth, and the slices' tables a seventh, most of that in loads of their entries. Halving the rest needs fewer readings of the index, which changes the protocol.
A first preview also costs up to half as much again as a warm one.
