# One table of request kinds

## The problem

The protocol had 52 kinds of request, and 22 switches on them in 15 files. A kind that was left out of one failed
silently. It had happened: `Split` was missing from the router's list of changes, so a split that timed out was reported
as not made. Backups, feeds, queries and timekeepers were each about to add several kinds.

## Options

| Option | For | Against |
|---|---|---|
| Keep the switches, and lint them for exhaustiveness | No code moves | Every feature edits the same 15 files, and most cases would be empty |
| One record for each kind, with its handler and rights in it | Everything about a kind in one place | The client needs the record, and must not link the store. Rights need `auth.User`, at the other end of the layers |
| Options in the `.proto` files | Visible beside the message | Keys, checks and effects depend on a request's contents, so they are code |
| **A record of facts in `base/kinds`, and a generic `Table` in each layer that has behaviour** | Keeps the layers, and a feature fills each table from its own file | A kind is declared in up to three packages |

Only the last was built. Each table has a test that walks the protocol's `oneof`, so a missing entry fails by name.

## Cost

A lookup is a map access by type, so `Get` and `Txn` have fields of their own in each table. The less obvious cost is
escape analysis. The router keeps a call on its caller's stack, and passing its request to a function value would move
every call to the heap. So the router asks about gets and transactions directly, and makes a small request for the other
kinds. That is one more allocation for each routed call of those, such as a prepare. Functions that took the operation's
own message, and not the request, would avoid it. Time was not measured.

Three switches remain, because their default is right for any new kind: a request's age in a range's queue, its label
in the metrics, and the date that it gives a transaction. The queries inside `Page` still have switches of their own.

## What went wrong

Starting the node's services from a list added one short task, which shifted the simulator's schedule, and
`TestLossIsCheckedAgainAsItCommits` failed. The first guess was that an election had outlasted the test's delay. It had
not: the rival took 217 ms of the second allowed. The test delayed only the first transaction from that node, and the loss
had committed before its rival began. It now delays them all, and still catches its planted fault.

## Anchors of planted faults

A planted fault named a file and some text in it, so moving a function broke it. A marker comment at each of the 278
places would have put test scaffolding all through the product. A fault now names the declaration, which is looked for in
its package and then everywhere, with blanks ignored. Rewording the line itself still breaks a fault: splitting `store`
and `replica` meant editing 25 of them.
