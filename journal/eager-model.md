# A model of the repair rule

**Problem.** The simulator and the black-box test each had a ten-line model of a filtered rewind: drop versions from the top while they match. The rule that
keeps transactions whole has on and off writes, closures, marked adds and undos of undos. The store computes it lazily, from markers and exceptions,
across ranges. A checker that borrowed any of that would share its mistakes.

## Options

| Option | Drawback |
|---|---|
| Check invariants only: totals, whole transactions | A rewind that takes back too little, or the wrong transactions, balances too. |
| One model in each test | Three statements of one rule, which would drift. |
| One eager model, written from the rule's text before the store's code existed | A misreading is shared by all three tests. |

We chose the last, `internal/harness/eager`. Against its drawback, the store was written from the same text and not from the model, and the model has invariants of its own: no
transaction is cut unreported, `keep` loses no good write, `undo` leaves no bad one, every put rests on what it read, and an immediate undo restores everything. `-histories N` runs more than the default 5,000.

## Where the text was silent

| Question | Settled as | Why |
|---|---|---|
| What is `cut`, with adds? | `keep`, with every write standing alone | For puts that is the released behaviour, and a bad add still comes out from under a good one. |
| Does a later put of a key hold a span delete that found it absent? | No. The span delete passes over the key: it builds on what is beneath, and nothing builds on it. | It did not write the key. |
| Is a span delete that found nothing in the spans part of the rewind? | Yes, wherever its span overlaps them | It may be what holds a bad delete. |
| Which keys get a version? | Those with a switched write, even if the value is equal. For a plain rewind, all with a version after T. | The second is as released. |
| Which writes make a transaction "outside"? | All that it made beyond the spans and the left prefixes, on or off | The store knows them by a count. |
| What does an undo look at? | Only the writes that its victim switched. A transaction's other writes stay, and may hold. | A plain rewind may have switched half of one. |
| "The writes that it committed on", for a marked add | Those beneath it just before the undone rewind | For a put the two are the same. For an add, only this keeps the closure monotone. |
| When is a tag not found? | When no write after T has it, on or off | Repairing twice succeeds, with nothing undone. |

## A refusal names no timestamp

A commit can be checked at its timestamp. "Refused", "not found", "no number" and "frozen" name none, and accepting them unexamined would pass a store that refuses everything.
So each must be right in some state that its call can have seen. For a rewind, the replay previews it after every commit between the last write acknowledged
before the call and the call's end, until one state agrees. That found the false refusal below.

## What the comparison found

| In | Fault | Found by |
|---|---|---|
| The store | A coordinator that stalled inside the fence refused a rewind of all keys, for "writes outside the spans". Its fences had lapsed, so ranges answered for different moments. | 1 seed in 4,000 |
| The store | A wide repair never committed while narrow ones went on: each voided its plan. One job had 32 attempts. | Both black-box runs, in round 1 |
| The store | Without `--to`, the time found was refused as too old, once because the edge had moved and once because another client's pin had gone. | 1 seed in 1,000; 1 in 300 that pile rewinds up |
| The store | A repair over earlier span deletes and plain rewinds counted one transaction too many as undone. | 1 seed in 1,000 |
| The model | A span delete also passes over the keys that it does find. Only a cut can switch the two apart. | 1 seed in 300 |
| The model | Spans can meet between two keys, so it needs a key in each gap. | The property test |
| The client | Without `--to`, the search began 50 ms inside the window, and so passed over a chosen write that was 11 ms inside it. It now begins 1 ms inside. | Seed 113 of a commit just after `69681d7` |

That seed went untraced for a while, and the checker had meanwhile been made to allow 100 ms, which would have hidden the same fault. The seed passes on its own commit with only the margin changed. The checker now allows 2 ms.

The model once allowed two gaps. A transaction that only a marked add holds was listed without a cause; the planner now sends its marks with the question, and the model demands a cause of every kept transaction.
And a plain rewind's preview counts as outside only transactions after T, though it may also cut an older one that it brings back. That count cannot be exact: the transaction's other writes may have left the window, and one that
an earlier `cut` divided is made whole by coming back. So the count says that it is of transactions after T, which the property test now checks under stacked rewinds too, and the warning about writes brought back says what stays outside.

An ordinary seed commits about one filtered rewind, so few stacked. One seed in 16 now commits over 40 rewinds, with undos at the window's edge.
