# The order of a draft, across its fixes

## The problem

A draft's commit is a series of fixes, with the functions that were overtaken run again between them. Each fix was serializable, but the series did not keep the order in which the functions were drafted, and [that lost money](bugs/redrafted-function-saw-later-ones.md).

## The rule

Two functions **clash** if one writes what the other reads. A put or a deletion counts as a read too, so only adds to one key commute.

1. A fix leaves out a transaction that clashes with an earlier one which it leaves out.
2. The client runs those again in order. It also runs a function that wrote nothing, if it read a key that one of them wrote or now writes.
3. A new run may name other keys. If it clashes with a later transaction that has committed, it is refused.
4. A function that fails or is refused waits, and so do the later ones that clash with it. The others commit, and the first error comes last. The next call tries again.

A function whose keys have been erased can never run, so nothing waits for it. Otherwise one erased customer would stop every correction that puts a shared total. The price is that a later function goes ahead without it, as it would in a loop of `transact` that catches the error.

## Options

| Option | Verdict |
|---|---|
| Commit only what comes before the first conflict | It is right for any function, and needs no refusal. But under traffic each fix would commit a small part of a large draft. |
| Step 1 alone | It mends the case that was found. The model shows the same loss once a new run takes another branch. |
| Send the functions that wrote nothing to the nodes | They could hold back later writers, which saves some refusals. But a look at a busy balance would make every add to it conflict, and positions and counts would change their meaning. |
| Run every silent function again in each round | Short, but a program that examines 200,000 invoices to correct 2,000 would read them all for each fix. |
| **The rule above** | Chosen. |

## The model

`Rounds` in `test/models/drafts` tries every script of three functions over two keys, of which one branches on a flag that others change. A commit that succeeds must leave what the functions would in order, and one whose functions always write the same keys must not be refused. It has 1.5 million states, and leaving out any part of steps 1 to 3 goes wrong. It ends at a refusal, so step 4 has only the clients' tests.

At first it saw no need to mind the keys that a new run writes. Its only silent function kept silent for a key that was set, and none for a key that was absent.

## Costs

- A conflict leaves out more of a draft whose later transactions write what earlier ones read.
- Step 3 also [refuses a function that stays silent](bugs/silent-function-is-refused-needlessly.md), though its keys are the same.
- Step 3 refuses even where the order would not matter, as when a new run puts a balance that later corrections have put. Ebb cannot know that. The error says to put the function in a new draft, and an add avoids it.
- A client keeps every function with its keys until the draft is dropped, even one that wrote nothing.
