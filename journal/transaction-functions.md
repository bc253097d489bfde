# Transaction functions in the thin clients

**Problem.** Only Go had `Update`. A service in Python needed 57 lines for transactions with retry. Its first version read from several snapshots, and raised errors that no state of the database explained.

## One snapshot

[A shorter rule](one-rule-for-transaction-functions.md) has replaced this one, and functions now queue at busy keys.

| Option | Outcome |
|---|---|
| Read currently, and leave it to the commit's conditions | The function can see half of a transfer, and raise an error or loop on it. Go's `Update` gets by with this only because it knows all its keys beforehand. |
| Read as of the first read's time | It needs the `history` right, which a service should not have. It also runs a doomed function to its end. |
| Read all the keys again with each new one | The work grows with the square of the reads. |
| **Read currently, and confirm only when a version is newer than the snapshot** | Chosen. A version that is no newer belongs to the snapshot, and costs nothing more. Otherwise one transaction without writes checks all the conditions, which moves the snapshot forward or ends the run. |

The snapshot was at first one timestamp, which [was wrong](bugs/function-saw-half-of-a-transfer-at-its-third-read.md). It is now the span of time in which all the reads hold. A scan cannot show what was deleted earlier, so it holds only at its own time.

The function may catch the error that ends its run. So the run also remembers the conflict, like any other failure of a read, and whatever the function then returns or raises is dropped.

## The idempotency key

A key remembers a failed condition, which is right for a withdrawal that was declined. Here a failed condition only means "run again", and the next run has other conditions.

| Option | Outcome |
|---|---|
| A key for each run, such as `message/2` | A handler that starts again does not know how many runs the first made, and could succeed with run 1 where that failed, after run 2 had committed. |
| A row under `if-absent` | A rewind takes it back, and the message is then billed again. |
| **`forget_failure`: no receipt unless the conditions hold** | Chosen. It is one test in the four places that decide whether to log a receipt. |

The function's first result is not stored. A second call has computed another invoice number, which was never written, so returning it would be a wrong answer. It raises `key_reused`.

## Not built

Go's `Update` queues at a busy key. These retry with a random pause, which needs no new request over HTTP, and can starve at a key that is written more often than the function takes to run.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- The function has `get`, `get_many` (`getMany`), `scan` of a prefix, `put`, `delete` and `add`. Values come back as bytes. Its reads show one state of the database, with its own writes.
- Every read becomes a condition of the commit, so a repair can tell which transactions relied on the damage. An `add` to a key that the function does not read conflicts with nothing.
- If another writer has changed what it read, the function is run again, so it should have no other effects. After the client's timeout the error is `conflict`. Unlike Go's `Update` it does not queue, so change a very busy key by `add`.
- If the function raises an error, nothing is written. The same holds if one of its reads fails, even though it catches that, and in TypeScript if it returns without awaiting one.
- It needs only the rights `read` and `write`.
- With an idempotency key, only a run that commits uses the key up. A later call gets `key_reused`, whose `first_use` says when that was, and writes nothing. If it makes the very same transaction, it simply returns.
- Without a key of yours, settle an `unknown` outcome by giving `txn` the error's `transaction` and its key. The function could make another transaction, which that key would not stop.

| A draft's method | What it does |
|---|---|
| `transact` | Runs a function on one snapshot, with the draft's earlier writes, and keeps its reads and writes. Several may run at once. |
| `upload` | Stores the draft on the cluster, in pieces, and returns its plan. The draft can then not grow. |
| `rest` | Given a fix of the draft that has ended, runs again the functions whose transactions it left out, and returns their draft. |
| `commit` | Makes a fix of the draft, and then of its rest, until nothing is left. After three in a row that commit nothing, the error is `conflict`. After any error, `fixes` has those that have ended, and another call carries on. |
| `save` | Writes the file that `ebb fix --apply` reads. |
