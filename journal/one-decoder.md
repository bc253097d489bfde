# One decoder for each message

**Problem.** The generated code had 209,709 lines, more than the product. vtprotobuf wrote two whole decoders for each of 298 messages, one that copies
bytes and strings and one that points into its input. Each repeats the loop that reads a varint for every field. Every package imports `pb`, so each
change to a `.proto` file paid for compiling all of it.

## Options

| Option | Lines generated | Outcome |
|---|---|---|
| As before | 209,709 | |
| Keep the decoder that borrows, and copy the input first | 146,579 | Not taken. A key that a lock or a cache keeps would then hold its whole request, and a log entry its whole packet, where the quotas count only the field. That decoder also leaves room behind a field, so an append overwrites the next one, which has been [a bug](bugs/append-overwrites-next-value.md) before. |
| Keep only the decoder that copies | About 146,000 | Not built. A transaction of 16 MiB would be in memory twice, which the quotas do not allow for. |
| The reflective library for administrative messages | About 45,000 fewer | Not built. It refuses strings that are not UTF-8, both ways, and the fast code never has. Messages and reasons that quote a key are stored in jobs and the audit log, so a folder of an earlier release might no longer open. |
| **One small decoder with a flag, from a generator of our own** | **90,856** | Chosen. |

The generator is 120 lines, and writes a `switch` with one line for each field. The reading itself is written once, in `pb/decoder.go`, on `protowire`.
Encoding, sizing and cloning are still vtprotobuf's. Every message can be inside a `Request` or a `Response`, whose encoder calls theirs, so none of that is unused.

## Cost

Instructions for one decoding, by callgrind on `BenchmarkDecoding`. Allocations are the same.

| Message | Before | After |
|---|---|---|
| The answer to a transfer | 1,489 | 1,891 |
| A packet with one entry | 3,576 | 3,806 |
| An entry with every usual command, borrowed | 29,600 | 33,549 |

I had guessed that smaller code would be no slower, and in a hot loop it is 6 to 27% slower, since the helpers are not inlined. That is about 0.1 µs in a call of over 100.
The usual requests and log entries do not come this way, but through `pb/request.go` and `pb/entry.go`. The package's test program shrank from 15.7 to 12.5 MB.

## Checks

Every message is filled at random, doubled so that the copies merge, and compared with what the reflective library decodes. A fuzz test does the same for any bytes.
It found that a field of the wrong wire type was reported as a message cut short, since the length was read before the type was checked.
