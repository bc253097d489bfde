# Transaction functions in the thin clients

**Problem.** Only Go had `Update`. A service in Python needed 57 lines for transactions with retry. Its first version read from several snapshots, and raised errors that no state of the database explained.

## One snapshot

| Option | Outcome |
|---|---|
| Read currently, and leave it to the commit's conditions | The function can see half of a transfer, and raise an error or loop on it. Go's `Update` gets by with this only because it knows all its keys beforehand. |
| Read as of the first read's time | It needs the `history` right, which a service should not have. It also runs a doomed function to its end. |
| Read all the keys again with each new one | The work grows with the square of the reads. |
| **Read currently, and confirm only when a version is newer than the snapshot** | Chosen. A version that is no newer belongs to the snapshot, and costs nothing more. Otherwise one transaction without writes checks all the conditions, which moves the snapshot forward or ends the run. |

A scan cannot show what was deleted since the snapshot, so it is always confirmed unless it is the first read.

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
