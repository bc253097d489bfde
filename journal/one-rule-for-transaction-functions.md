# One rule for transaction functions

**Problem.** The Python and TypeScript clients [pieced a snapshot together](transaction-functions.md#one-snapshot) from the timestamps of current reads. That gave three wrong answers, and its last repair made [reads of absent keys quadratic](bugs/function-confirmed-its-reads-after-every-absent-key.md).
Functions also [starved at busy keys](bugs/function-starved-at-a-busy-key.md), and a keyed one could [commit after it had raised](bugs/keyed-function-committed-after-it-raised.md).

**The rule.** Each read becomes a condition that nothing has changed it since. Before a run's result or error is returned, the cluster confirms them all, unless they came from one current read. The clients no longer compare timestamps.

- A key with a value gives `written` at its version's time. An absent key or a prefix gives `unchanged` since that read's own time.
- None of these can hold again once it has failed. So a failure settles every copy of the commit, even with `forget_failure`.
- For the same reason, a run that only reads can confirm in parts. Each part held from its reads until its confirmation, so all held when the last read ended. No limit on conditions applies to such a run.
- A commit that is refused as invalid, too large, denied or erased is confirmed too, since it may have been computed from a mixed state.

| Option | Verdict |
|---|---|
| Keep the span of time in which all reads hold | Every run sees one state. But an absent key's span is one instant, so 2,000 gets of absent keys took 19.5 s. |
| Have nodes say how far they have collected | It mends that case, and adds one more to a rule whose cases had bred the bugs. |
| **Confirm once, at the end** | Chosen. A run that is thrown away may have seen a mixed state, as in Go's `Update`. A long run is [confirmed on the way too](bugs/function-hung-on-a-mixed-state.md), or it could loop for ever. |

## Busy keys

Confirming at the end would by itself starve a function that only reads, so two things were added.

- **A rerun first fetches all that the last run read, at one time.** If it asks for nothing else and writes nothing, that is one current read, and it cannot conflict. It needs only the right to read, and holds no turn. Keys and prefixes together take a scan, which would show an erased key as absent, so a get checks the absent ones.
- **After two conflicts, a function takes a turn** at the keys that it read, by `POST /v1/turns`. Those are the claims of Go's `Update`. A turn lasts twice as long as the slowest run so far.

Go's commits yield: their conditions fail if another has a turn. That would be a failure which can pass, and would undo the second point above. So a commit over HTTP does not yield. It waits for older turns, but not for those who queue, since they may be waiting for it.
The first idea was to send the commit as slightly older than its own turn, with no change to nodes. Reading the queue's code showed that it would then wait behind any older claimant until its own turn ran out.

## Costs

- Twelve Python processes raised one key for 8 s on a busy machine, once each way. With turns they made 1,880 calls, from 151 to 162 each, and the slowest took 0.11 s. Without, they made 2,395, from 14 to 578 each, and the slowest took 3.9 s.
- A function that makes several reads and no write has one more round trip.
- A transaction with an `unchanged` condition shares no group, so a function that reads an absent key costs the nodes more.
- Two calls that read an absent key no longer make the very same transaction, so the second with one idempotency key gets `key_reused`.

## Left

A turn covers keys, and not spans. A function that writes can still lose every run if others keep adding new keys under a prefix that it scans. It ends with `conflict`. "New keys starve a function that scans" shows that in both clients, as a known bug.
A function that raises before it has read anything does not look its idempotency key up, since that takes a key which the user may read.

## Checks

Each client runs 3,000 random functions on a model that reads beneath writes, collects deletions and lets scans lag. They write, return or raise.
`serialOrder`, in `test/clients`, runs 600 on real nodes from six processes, over links that cut one transaction in eight and deliver it late. Porcupine must find one order for all results and errors, and receipts show which calls committed.
At first the clients of 0.6.0 failed it only for their idempotency keys. Their scans lose a write only within a fraction of a millisecond, and 600 more functions that raced for one row did not hit that. So the links also answer `now` 100 ms ahead, as the promises allow.
