# Keeping requests within a node's memory

## The problem

A node promises to stay within `--memory` and to refuse before it falls over. Counting requests does not do that: one
may be 40 bytes or 16 MiB, a small one may have a 4 MiB answer, and the caller may never read it.

## What is counted

An eighth of the memory is for callers, half for requests and half for responses. The halves are apart so that a caller
who does not read cannot stop others from writing. Nodes may go half as far again past the limit on requests, since
theirs finish transactions that already hold locks.

Three things about gRPC and protobuf shaped the rest.

- **A unary request is read whole before any handler runs.** So `Call` is served as a stream, which is the same on the
  wire, and the caller announces the size in a header. A refusal then costs no memory.
- **Sending returns before the bytes leave.** The first version gave a response's memory back when `SendMsg` returned.
  But gRPC queues a stream's first message at once, whatever its size. The memory is now given back
  when gRPC returns the buffer to its pool, or the connection closes.
- **Size on the wire does not bound size in memory.** Ten million empty writes are 20 MiB on the wire and would be over a
  gigabyte decoded, before any limit on transactions is checked. A large request's parts are now counted before it is decoded.

When there is no room for a response, a large answer to a read is replaced by a retryable refusal. Any other is kept,
since it may be the only word that a write happened.

## The heap

The collector runs when the heap has grown fivefold, or nears 85% of `--memory`. Pebble keeps its cache outside Go's
heap when cgo is available and inside when it is not. `go build` usually has cgo and a release never does, so the limit
depends on the build.

With `--memory 512MiB`, the highest peak among three nodes:

| | With cgo | Without |
|---|---|---|
| Every limit, just under and far over | 290 MiB | 416 MiB |
| 48 clients each write 4 MiB at once, then read it four times at once | 407 MiB | 413 MiB |

## Not covered

A client that does not use Ebb's transport can send up to 60 MiB on a stream before it is counted. It must log in first.
Connections are limited in number, to 8,192, and not by memory.
