# Dividing the replica

## The problem

`Replica` had 312 methods in 69 files, up from 234 two releases earlier. Any of them could touch any of its fields, and a request's stage was a dozen flags
that four mechanisms set. Locks and waiters, the order of writes and the commit protocol are all due to be redesigned, and none could be read, tested or replaced alone.

## Which way the imports point

| Option | Verdict |
|---|---|
| The protocols import `replica`, and register their handlers | It is the natural place for the commit protocol, and calls stay concrete. But nearly every test of `replica` submits a transaction, and an internal test cannot import a package that imports its own. All of them would have had to become external, and `Replica` would have exported most of itself. |
| Generic managers, with the request as a type parameter | Go calls such methods through a dictionary, so they are no quicker than an interface, and every signature carries the parameter. |
| `replica` imports them, and each declares an interface for what it needs | Chosen. A request embeds `concurrency.Guard` and `order.Wait`, so it is still one allocation. |

Only the third was built.

## What each step did

| Step | Methods of `Replica` after it | What it needs of a replica |
|---|---|---|
| `order` | 306 | 5 methods |
| `concurrency` | 284 | 8 methods |
| `commit` and `eval`, and the type `dedup` | 233 | 33 methods, in four groups |
| The types `Mover`, `Maintenance`, `ChangeLog`, `Eraser`, `Closing`, `deletions` and `lookups` | 147 | A pointer to it |

**`commit`'s interface is not small.** It shows what the protocol really depends on: the log in flight, evaluation, and the checks of freezes, erasures, rewinds and full disks.
Five of its methods exist only for locks that do not list their keys or for rewinds, and five only for groups. Making a lone attempt a group of one, and
giving the checks one entry point, would halve it. Both change behaviour, so they were left for the redesign.

The last step's types own their state, but still reach the rest of the replica through their pointer. They make the seams visible, and do not enforce them.

The tables of locks and decisions are split in two. The in-memory part belongs to the protocol. The stored form, with its carried and packed records, stays in the replica, which unpacks before it hands a table over.

## Showing that nothing changed

A seed fixes every event of a simulated run, so a move that changes the order of any two calls changes the run. After each step, 150 seeds ran at the commit before it and
at the step, and all 144 or 145 of the runner's totals were equal, among them virtual time and the count of each kind of answer. That is a far sharper test than seeds that merely pass.

Allocations were compared with `-memprofilerate 1` on `BenchmarkTransfersByAdd`, which is as repeatable. I expected trouble from closures and variadic arguments that
cross an interface, and designed round those: `Conclude` calls its closure on the near side, and a member's stand-in lives in scratch memory. Those counts were
equal site by site. The one difference was where I had not looked. `keys.WritesKey`, inlined into a closure in its new package, began to allocate its own closure: one more
allocation for each transfer, or 0.4%. It is now a plain loop.

The moves made `kv` about 1,000 lines longer, in interfaces, adapters, imports and comments on what is now exported. The redesigns must win that back.

CPU time was not measured. Each request makes a few more calls through interfaces.

## Keeping it so

`test/layers` counts the declared methods of every type. None may pass 150, and the largest may not grow. It found one that nobody had listed: `cli.app`, with 228.
