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

Two gaps remain, and the model allows them. A transaction that only a marked add holds is listed without a cause. A plain rewind's preview counts as outside
only transactions after T that it takes back, though it may also cut one that it brings back; it warns of those separately.

An ordinary seed commits about one filtered rewind, so few stacked. One seed in 16 now commits over 40 rewinds, with undos at the window's edge.
