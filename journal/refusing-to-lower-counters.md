# Refusing to lower a counter

## The problem

A filtered repair takes a bad add out from under good ones. That is right for a balance and ruinous for a counter: in one trial the next 50 invoices overwrote others.
The preview warned, but a script, `--no-preview` and the Go client all went ahead.

## What counts as a counter

| Rule | Result |
|---|---|
| Only steps of one | It misses services that draw blocks. |
| All that the preview warned of: any number that only rose, among none that fell | Built first, in `a03fe1af`. It refused ordinary repairs of balances that had only been charged: three of about 35 older scenarios, and three of the project's tests. |
| The same, if it rose by one, by a step that good writes take too, or in a transaction of its own | One lone good deposit was enough to refuse the repair that the upgrade tests make with the last release's program. |
| **The same, but the lone write must be a chosen one** | Chosen. All those pass again, and uneven blocks are still refused. |

The last sign is what separates them. A number must be known before the write that uses it, so it is nearly always drawn in a transaction of its own. A charge is posted with its invoice.
A number that rose mostly by one is refused even among balances that fell, and the refusal then names the key, since leaving its prefix would leave the balances unrepaired.

It is still a judgement from behaviour. A value that one bad put took from 0 to 1 is refused, and needs `--not-counter`. A counter inside JSON, a single block of a new size, or uneven blocks drawn beside other writes are not refused.
[Two more cases](bugs/counter-check-misses-late-and-single-draws.md) were missed at first.

## Where it is checked

| Option | Why not |
|---|---|
| In the client, from the preview | Other clients and `--no-preview` go round it, and a preview may be ten minutes old. |
| The node sums up every rewind as a preview does | Every repair would pay for the correcting pass, and the summary keeps only 256 prefixes and no later write. |
| Send such keys' chains to the planner | Every subscription balance would cross the network and stay in its memory. |

So the ranges name suspect prefixes in the pages that the planner reads anyway, in every round. Only those that are neither left, declared nor explained by a fallen number are read again, with the exceptions.
The usual repair has none, and asks nothing more. One that has suspects and lowers none of them asks in each round, inside the fence too.

The declaration is no part of the plan, so a refused preview's work is reused once it is given. It is stored with the job from cluster version 4. Before that only the first coordinator has it, and one that takes over refuses the job.

## Cost

In `BenchmarkIncident`, a preview of 300,000 bad invoices took 3.6 and 3.6 s of CPU before this and the count of unchanged keys, and 3.8 and 2.5 s after. The machine was crowded, so that shows only that there is no large cost.

An older scenario made a filtered rewind lower a counter, and expected the warning. It is outdated, since that rewind is now refused. A copy that expects the refusal, and then no number issued twice under `--leave`, passes.

## Closing what history can tell apart

The rule above missed a counter inside JSON, one that had fallen once, a single block of a new size, and uneven blocks beside other writes.
Refusing every rise would close them all, and make one bad deposit need a flag. So each got the sign that a balance or a document lacks.

| Missed | The sign | What still passes |
|---|---|---|
| Inside JSON | One integer is all that changed, or its field is named like `next`. It is then judged as a plain number is. | A revision number, a total that jumped, a decimal, digits in a name |
| A fall | Most writes are still by one; or the fall was a put; or the rises are steady blocks | Deposits and a payment; a subscription that is charged and paid |
| A block of a new size | Up to eight earlier writes: steady, by one, or three and more lone rises with nothing else | A deposit after an opening balance, after one other, or after a refund |
| Uneven blocks beside other writes | The step is the number of records that the transaction wrote | Charges |
| Any of them | The key has a word such as `counter` or `seq` | `counterparty/` |

Comparing documents needs no parser: the common head and tail of two values must leave one run of digits between JSON's punctuation.
Treating any text that way was rejected unbuilt, since `v1` to `v2` and one date to the next would be draws.
The reading backwards stops at the first write that is no draw, so a balance pays for one version.

What is left is identical, write for write, to a balance: `TestCounterThatHasABalancesHistoryIsWarnedOf` has two such pairs. That is now an assumption in the promises.
The preview used to say nothing of a single add, and now warns. The price of the rest is that an account with three lone deposits and nothing else needs `--not-counter`, if no neighbour fell.

The word `next` in a key was at first enough too. A browser test with plain data under `next/` was refused, and a date such as `next_due` would have been. It now counts only for a key that is added to.

The simulator and the black-box test used to declare every key no counter. A sixth of their filtered rewinds now do not, and one kind of work draws numbers and asks for them back.
The model does not copy the judgement. It demands a refusal after several adds of one and nothing else, and allows one only if a changed key has held a number.
