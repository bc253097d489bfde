# The repair at its limits

**Problem.** The simulator, the property test, the black-box test and the ledger drill all passed on adds and whole repairs. But they
use a few keys, short histories, and requests that the Go client makes. So the code was read for what they cannot reach, and each suspicion was tried on real processes.
Times are single runs on a busy machine, with a node of two cores and 512 MiB.

## Wrong answers, crashes and leaks

| Bug | Why no checker found it | Fix | Test |
|---|---|---|---|
| **One put stopped two nodes for good.** Decoding keeps unknown fields, so one in a write went into the log. The leader applied it from memory, and both followers stopped at the entry, as they must. | Every client was of the same build. | A client's request with an unknown field or enum value is refused. | `TestRequestsOfALaterReleaseAreRefused` |
| **An undo missed keys.** A split stored its new half before it copied the time of the last rewind. After a crash just then, that replica collected the history beneath the rewind. | One seed did, as an account that was two short. Later builds had other timings, so it looked fixed. | The new half starts from a copy of the whole record. | `TestACrashJustAfterASplitLosesNoState` |
| **Keys leaked.** Cancelling a refused rewind returned its account unfiltered. And a start could leave keys without any right over them, so its refusal could spell one out. | The tests of rights asked only for the job. | One function filters every answer, and leaving needs a right. | `TestNoAnswerAboutAJobNamesKeysOutsideTheRights`, `TestLeavingKeysNeedsARightOverThem` |
| **A rewind failed for good** if a preview on its node held the memory, with advice to take it in parts. | Plans were tiny. | Only a plan that is too large by itself is refused. | `TestPlansStayWithinTheirMemory` |
| **A start that found its own T was refused as too old,** if the pin had not been granted and the start was held up. | One seed in many thousands did. | It searches again, up to three times. | None but that seed, on its commit |

For the unknown field, dropping it as it is decoded would cost nothing, but a condition that a later client relies on would then be ignored. The check walks the bytes once, in about 160 ns a
write. Nodes are exempt, so that a later build can add fields to its reports; it must keep back whatever is stored until the cluster version allows it.

The seed was traced by building its old commit, printing the planner's transactions, and seeing that a second coordinator lacked one key that the first had. Moving one line there made it pass.
A seed that stops failing has not been fixed.

## Sizes

| Input | Before | After |
|---|---|---|
| 300,000 chosen span deletes in one range: the preview | No answer in 40 s. They filled each page, which then took one key. | 3.3 s. They are packed last, and only those that the page covers. |
| The same: the fence | Two attempts ran out of time, since each round decoded them all. | One attempt, of 16 ms. A round reads only those since the last. |
| The same: a split, as the slowest put saw it | 2.2 s | 0.55 s. Only those that reach into both halves are rewritten. |
| 20,000 bad rows in a queue that good span deletes trim up to a cursor | Each row was sent with every trim, up to 400 million entries. | One page. A key is shown only the trims that could matter to it. |
| Listing 2,000 kept versions of 300 KiB of one key | One page of 600 MB, and the node at 760 MB. | 334 MB. The page says where it stopped, and the listing ends there. |
| One key with more writes than fit in memory | No bound | Refused, by the node's size |

These held as they were: 3 million bad transactions with a million kept (384 MB at most; the slowest put took 63 ms), and 6 million refused at 438 MB; 100,000 spans; transactions of 10,000 writes; a value of 4 MiB;
300,000 tags; and over 50,000 random requests of the new kinds. The simulator now has small pieces, listings and limits inside the fence. Of 300 seeds, 126 staged a list in several pieces and 8 backed off. None failed.

## Left open

- Span deletes that overlap are still quadratic if they are themselves chosen, or under `--dependents undo`, since each does build on all before it. 20 queues of 1,000 trims took 20 s. A node for each suffix of the
  trims would make that linear. `--leave` avoids it.
- Their records are named by range and time, so a split still reads them all on the loop, and they do not count towards a range's size. Naming them by key, as Pebble's range keys are, would need a new kind of record.
- A version's header shares a value with the user's bytes, so a planner reads every byte of every version. The listing above ran at 11 transactions a second.
- A settled version lists every write that it switched, at about 2 bytes each. That, and a snapshot's packet, is why no node takes a chain of over 20 million.
- While a rewind of a long chain is unsettled, an unrelated later one over that key makes its first reader replay the chain.
- Pieces whose coordinator died stay until the range's next command, and a released freeze until it would have expired.
