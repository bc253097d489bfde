# HTTP from the poller

**Problem.** Most programs use HTTP, and a call cost the servers 2.4 to 3.4 times what a Go client's does ([http-api](http-api.md#cost)). It passed through two goroutines of `net/http`, was read
at once and not on the [beat](gathering.md), went back into its own node through a socket, met the wrong node two times in three, and looked up a receipt if it wrote.

## Who parses

| Option | Outcome |
|---|---|
| A whole HTTP server of our own | Chunked bodies, `Expect`, streams and deadlines would exist twice. Not built. |
| Move the socket between the poller and `net/http` at each unusual request | About ten system calls each way, for every list and for every refusal under overload. Not built. |
| Run the unchanged handler as a coroutine on the poller's thread | No logic twice, but one lock or sleep anywhere below would stop the node's loop, and the contexts and timers remain. Not built. |
| **The poller keeps every socket, and lends `net/http` one request at a time** | Chosen. |

Our parser refuses nothing. It recognises a narrow form, and anything else goes to `net/http` from its first byte. That gets a head up to an empty line, says how long the body is, and gets exactly so much.
So it never holds a byte of the next request, and the next can be taken again. Two fuzzers compare the parser, and whole streams cut at random, with `net/http` alone.

The shortcut admits nobody either. It remembers the host, token and cluster of requests that the handler has admitted on that connection, and checks only what can change: the user's standing and the node's state.
That also keeps a gateway's blocking login off the poller. A request that fails any step before it is sent goes to the handler, so input errors are worded once. After that, `route.Starter` gives a call a goroutine only if its first try fails.

A local call needed a timer of its own. The socket had supplied the try's timeout, which is what takes a call away from a node with a stalled disk.

## Numbered tries, or dated keys

The plan was for the Python and TypeScript clients to number their tries as Go's does, and leave no receipts. I did not build that, for three reasons.

- An error of unknown outcome gives the program its key, and the manual says that the same call with that key settles it, at any time and from any process. That needs a receipt.
- A first try reads nothing, so a proxy that sends one request to two nodes would apply it twice. Go's tries name their node, which drops copies. Behind a balancer a client cannot choose its node.
- A node of 0.5.0 would ignore the numbers, so one call could not move between old and new nodes.

The prototype had shown that the lookup was the cost, and not the write. So an automatic key now says when it was made. A leader that began before then, and does not remember the key, knows that no copy has run.
A date that has not come is refused. So even a false date cannot let two copies run under leaders of this release: the first is stamped after it, and every later leader begins after that.
The simulator catches both "a new leader takes an older key for new" and "every copy passes for the first".

## Finding leaders

A node that passed a call on names the leader and the range. A client uses that address only after a probe in the background has reached its own cluster there, so no call waits for an address that leads nowhere.
It does so only for a node that it wants 12 times in 30 s, since a connection costs many hops, and for at most 32 nodes beside its endpoints. Those two numbers are guesses. A large cluster should use gateways.

At first retries went to the leader too. A test's client then escaped the proxy that was losing its answers. That was a right answer, but a leader that has just failed a call is the worst place for the next try.

Splitting TypeScript's calls by leader makes its batches small, and a batch still pays for `net/http`. So fewer than five calls go singly.

## Long values

For 100 KB, in one process on a crowded machine:

| | Before | After |
|---|---|---|
| A JSON document, escaped | 300 µs | 93-113 µs |
| The same, with a branch-free step for each byte of a word | | 205-348 µs; dropped in "docs: routes and dated keys; text: escape a word's quotes in place" |
| Greek text | 2.2 ms | 1.0-1.5 ms |
| Base64 | 85 µs | 40-43 µs |

The handler also parsed each get's finished JSON once more, to check it. It no longer does.

## Cost

**No run on a quiet machine was made.** These ran on 32 cores at a load of 90 to 160, with three nodes of two cores, 200 ranges, and 0.5.0 and this build side by side. Each is the servers' CPU for a call, in µs.
A starved node gathers more for each wake-up and so looks cheaper, and 0.5.0 was starved more often: its median get took up to 266 ms. Two of its runs failed. So the ratios are probably too high, but that is not shown.

| | 0.5.0 | Now | Ratio of medians | Target | Allocations, before; now |
|---|---|---|---|---|---|
| Billing, Go client, 12,500 a second | 122, 132, 142 | 127, 129, 136 | 0.98 | | 18; 14 |
| A request for each call | 212, 235 | 165, 171, 174 | 0.77 | 0.45 | 110; 49 |
| That, with TLS and logins | 220, 228 | 175, 184, 196 | 0.82 | | |
| As TypeScript sends them | 166, 206, 220 | 158, 162, 186 | 0.79 | | 78; 51 |
| A get of 100 KB of bytes, 1,500 a second | 933, 969, 1,125 | 510, 569, 571 | 0.59 | 0.35 | 119; 46 |
| A get of 100 KB of JSON | 1,121, 1,289, 1,337 | 518, 594, 644 | 0.46 | 0.35 | 117; 48 |

**Both targets are missed on these figures.** A call costs 1.3 times the Go client's, where 0.5.0's cost 1.7 in the same runs.

Each part was then switched off alone, beside a cluster that had all of them. The switches are in the commit "Trial: switches for each part of the HTTP path, and etcd's connections on the poller", whose `trial.sh` runs them.
Runs in which the generator ran out of descriptors are left out.

| Variant | CPU ÷ that with all parts | Allocations, against 49 to 53 |
|---|---|---|
| No shortcut, so `net/http` behind the poller | 1.09, 1.24, and starved in both | 95, 97 |
| Local calls through the socket | 0.95, 1.07, 1.10 | 54 to 62 |
| Every key is looked up | 1.08 | 50, 51 |
| No routes | 0.96 with both starved, 1.15 | 52, 61 |
| No idempotency keys at all, which bounds what numbered tries could still gain | 0.80, 0.94, 0.95 | 43, 44 |
| etcd's connections read by the poller, against its own | 0.62, 0.90, 1.18, starved in two | |

The last was too noisy to judge, and was not kept. etcd's protocol is therefore as it was.

The whole was later timed at `873bc2d3` on a machine that ran nothing else, and gained more there: 0.63 for billing, and 0.77 with TLS and logins. That table is [below](#the-whole-change). Each change alone was not timed again.

## What is left

In a profile, taking a request was 24% of a node's time. Transactions were 13 of that, though they are a fifth of the calls: decoding JSON 3, asking the kernel whether the caller has hung up 2, and their contexts about 3.
A get walks a chain of five contexts for values that it lacks, parses its query into a map, and is copied once for its login. Each is a few cache misses.
A batch, a get of several keys and a get as of a time still go through `net/http`. A long answer is copied twice on its way to the kernel.

## The whole change

Keep connections open. From a connection's second request on, a current get, or a transaction of up to 16 KiB without `reads`, takes a cheaper way, and so does a scan.
To save a hop too, send `Ebb-Routes: 1`. A node that had to pass the call on then answers with `Ebb-Route: ADDRESS,START,END`, the leader and the bounds of its range in base64. That is only a hint.

```sh
go run -C bench . -systems ebb -scale 0.1 -step 3s 3x2/billing,http-billing,https-billing,typescript-billing/steady
go run -C bench . -systems ebb -scale 0.1 -step 3s -rate 1000 3x2/http-100k-binary,http-100k-json/steady
```

Three nodes with two AMD EPYC cores each served the billing mix at 12,500 calls a second, or 3,000 large gets. Every HTTP write had an idempotency key.
The two builds took turns, with three such clusters at a time on a machine of 32 cores. Each figure is the servers' CPU for a call in µs: the median of three runs, and their range.

| Through | Release 0.5.0 | Now | Ratio | Target |
|---|---|---|---|---|
| The Go client | 144 (137-185) | 149 (123-150) | 1.03 | |
| A request for each call, as the Python client sends them | 295 (281-297) | 185 (182-210) | 0.63 | 0.45: **missed** |
| That, with TLS and logins | 308 (296-341) | 236 (225-236) | 0.77 | |
| Single requests and batches, as the TypeScript client sends them | 249 (243-277) | 177 (135-202) | 0.71 | |
| A get of 100 KB, as bytes | 1,050 (1,031-1,085) | 532 (471-532) | 0.51 | 0.35: **missed** |
| The same as JSON | 1,195 (1,130-1,266) | 533 (510-550) | 0.45 | 0.35: **missed** |
