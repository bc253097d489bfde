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

## Asking instead of guessing

An independent test then [lowered six more kinds](bugs/repair-set-back-unrecognised-counters.md). Guessing had failed three times, so the check no longer tries to tell a counter from a balance.

| Rule | Verdict |
|---|---|
| Ask before every filtered rewind | The only complete one. It was [built later, and withdrawn](#asking-about-every-key). |
| Ask about any key with two writes | The same put would need the flag. |
| **Ask about any key with three puts and adds, or with a value older than the history kept** | Chosen. It reads no value. The second half covers a counter that is drawn less than once a day. |
| Take any `--leave` for the answer | Not built. Someone who leaves an outbox has not been asked about counters. |
| A new setting that says "these are all" | At first any list of `--always-leave` stood for it. An independent test then upgraded a cluster that had named only its outbox, and lowered its counter. The list now counts only once it has been added to from cluster version 5 on. |

What is left of the old judgement applies only to a key's first two writes, so that those which it refused are still refused.
Two equal adds at first passed with a warning, for the sake of a double charge. They are also two blocks of numbers, so they are refused again if the second was all of its transaction.
The look back over eight writes, and the allowance for neighbours that fell, are gone.

A plain rewind now leaves the named prefixes, as a live restore did. Refusing it instead was not built, since the spans around a long list of keys would have met counters that it does not list.

## Asking about every key

`put k INV-1` and a bad `put k INV-2` are the same two writes as the README's invoice and its damage. Only the meaning of the bytes differs, and Ebb has no schema. So any rule refuses both or neither.

The rule that refuses both was built: a filtered rewind changes no key until someone has said that it is no counter. It read no value and counted no writes, so the model could demand each refusal exactly, and the simulator's tests passed.
It also refused the first repair that anyone makes.

| What it refused | |
|---|---|
| Scenarios of earlier bugs that choose writes for a rewind, written from the manual of 0.4.0 | 21 of 36, against 5 for the rule of three writes |
| The project's own tests | 31 of the command, 9 of the console, 7 of the Go client and 7 of upgrades |
| Documented programs | The Go client's example, and the program of 0.3.0 that the upgrade tests run. The README's demo passed only because its prompt took the answer. |

To look for a threshold between the two, a build logged every key in which those scenarios take back a put or an add. Each wider class has a key of a scenario that passes today.

| Also ask about | Scenarios that now pass, and have such a key |
|---|---|
| A second put of text | 6 |
| A second put of a number | 2 |
| Any add | 5 |
| A second add, if the number only rose | 1 |

So the threshold stays at three. A person is now asked whenever any key is unanswered for: by the prompts of `rewind` and `restore`, and by the console's form. That breaks no program.
`--yes` and a program's call count as the answer, which is what remains open.

## A lone double charge

`add k 100` and a bad `add k 100`, each a transaction by itself, are a double charge. They are also a service's first two blocks of numbers. Ebb stores the same for both, so it asks about both or neither.

| Rule | Verdict |
|---|---|
| Ask about neither | Built, and undone after a review. The second block's numbers were issued again, which 0.4.0 had refused. |
| Go by the amount or the key's name | Not built. It is a fourth guess from shapes: a fee can be 100, and a block 999. |
| Ask only if some later write stays | Not built. A live cluster always has one, and a service can still use its block after the repair. |
| **Ask about both** | Chosen, as in 0.4.0. The question costs one flag, and ends for good once the cluster's counters are named. |

`TestLoneDoubleChargeIsTakenForACounter` is expected to fail.
