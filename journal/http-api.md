# The HTTP API

**Problem.** A service that was not in Go had only etcd's protocol, which has no add. Its balances were puts, so each posting built on
the last. In one incident, 49 of its 1,000 bad transactions could be taken back, against 837 of Go's.

**Result.** In `test/clients`, Go, TypeScript and Python make the same 3,525 postings. Each repair takes back 785 of the 1,000 bad
invoices, which is all that are unpaid, and the ledgers end up equal byte for byte. [Idempotency keys](idempotency-keys.md) have their own entry.

## What the handlers call

| Option | Outcome |
|---|---|
| The node's router, as the etcd service does | It saves a hop for keys that the node leads. But previews, plans and listings are logic of the Go client, and rights would be checked in a second place. |
| **The Go client, once for each token** | Chosen. A handler only converts, and the node that has the data checks the user's rights. |

A user without the right to history may read at a time only with a permit for it. The node that served the first page has that, and
the next page may go to another, so a cursor carries the permit.

## The library

Huma was the choice for all of it, until I read how it takes input. It treats an empty parameter as absent, so `as_of=$UNSET` would read the
present. It also decodes a body once to validate it and again to use it. Generating a server from a written document would have left the commands' `--json` with types of their own.

So Huma builds the OpenAPI document from the Go types, and validates every response in the tests. Bodies are decoded by the JSON v2
package, which refuses unknown and repeated members and bad UTF-8, and 90 lines bind the query. Both clients' types are generated
from the document when they are built, so there is no copy to go stale.

JSON decoders take `null` for "not given". For `only_tags`, that turns a repair of one deploy into a rewind of everyone's writes. So `null` is refused
everywhere, and the TypeScript client sends an `undefined` member of a plan as `null`.

One bug nearly got through. A preview returns its plan for the caller to post back, and keys in it were encoded as bare base64, which reads
back as other keys. The first test used `all`, and passed.

## Pages or streams

A stream of lines can end early and look whole to `curl | jq`. A page is one object that is built before it is sent, so a failure is a
status, and a cut connection is a syntax error. The same reasoning made rows that an expression cannot judge an error, where the command only warns.

## Dates

The Go client's writes carry the last time that it heard, so a write that was held up cannot land after a repair. The etcd service gets
the same from HTTP/2 pings, which HTTP/1.1 lacks. Dating every request at its arrival, with no renewal, would fail a plain `curl` at each election. So the strict
rule is there for callers that send `Ebb-Sent`, as both clients do, and the others are retried while their connection stays open.

## Leaving a dead node

A limit on each try would have to be short for a get and minutes for a preview. The clients have none. After a second of silence they ask the
node's `/healthz`, and leave it if that takes two more.

## Cost

The target was twice the servers' CPU of the Go client, for the billing mix. I expected parsing HTTP and JSON to be the cost, and so
added `/v1/batch`, whose answers stream so that one slow call holds up no other. That was only a part. In a profile the handlers were a
quarter of a node's time. The store and the sockets had grown more, because the requests came over the nodes' own connections, which are
read at once and not on the beat.

Three nodes of two cores served 20,000 calls a second, on a shared machine. Each figure is the servers' CPU for one call, over runs of 2 to 6 s.

| Change | µs a call | Kept |
|---|---|---|
| The Go client | 72-145 | |
| A request for each call | 190-240 | |
| Batches | 175-193 | Yes |
| And the node's client connects as a client | 150-166 | Yes |
| That, with a pool of goroutines for a batch's calls, as growing stacks was 5% of the profile | 154-162 | No |
| The pool, and batches a fixed 1 ms apart | 146-154 | No |
| Without either, and without idempotency keys | 141-150 | No |

The last three are within the noise of the one before, or nearly. So receipts are at most a tenth of the cost. The pool and the spacing were
a few lines each, and were not committed.

The commits before and after the change of connection were then run alternately, three times each, with nothing else on the machine. Batches went from 184-194 µs to 156-184,
and single requests from 222-266 to 203-216, while the Go client took 77-125 and 80-117. Other changes lie between those commits, the timekeepers among them.
So batches meet the target narrowly, and a request for each call misses it in some runs. What is left is the extra hop, and that its
requests seldom put a node on the beat. A client that knew the ranges' leaders would save the hop, and would not be thin.

Three later runs gave 137-149 µs for batches, 203-210 for single requests, and 60-74 for the Go client, whose path had become cheaper. Single requests gained nothing from that work, so their ratio rose to 2.8-3.4.
That of batches rose to 1.8-2.3. **Both now miss the target,** and nothing more was tried.

## Memory, and what a page costs

The first version counted an answer only once it was built. Two dozen large reads at once took a node of 512 MiB to 3.2 GB. Responses are now counted as they
arrive, and the same reads peak at 503 MB. Batches of 768 gets of one 4 MB value still take a node to 888 MB, but the Go client takes it to 1.6 GB with the same gets.

A search for transactions reads its whole interval before it yields the first. Among 200,000, each page of 1,000 took half a second. The cursor now
carries a length of time, which follows the last page's, and these pages are long by default.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

Each answer names its cluster in the header `Ebb-Cluster`, as does `/healthz`. Send that id in the same header, and a node of another cluster refuses the request as `unavailable`. A cursor is refused by any other cluster, a restored one included.

Each page of a rewind's transactions makes its plan again, so list millions of those with `ebb rewinds`.

A page ends at its `limit`, which for rows is 1,000 by default, or at about 4 MiB. It may even be empty, so only `complete` shows the end. A failure is always an error.

A node serves at least eight feeds at once, and more with a larger `--memory`. A caller that takes nothing for ten seconds loses its connection.

Once a batch's answer has begun, the node sends a space instead, so a line may start with spaces.

The 10 seconds include sending the body, so the largest transaction needs a link of over 20 Mbit/s.

The console redirects each form to an address with a date, so a form that a proxy has held up for over 10 s changes nothing unless its browser still waits. If the browser has gone, and any listing of rewinds or freezes shows the form's change as not made, it is never made.

Make the pieces 1 MiB or more, since the cluster keeps a draft in at most 256 parts.

A member of a transaction or a plan that is `undefined` is refused, and so are such tags or users in a query. Leave out those that you do not need.
In a group's name, a whole number that JavaScript would round is a `bigint`, and such a fraction is a string.

In a query, an empty collection is refused, and so is `None` for tags or users. In a group's name, a fraction that `float` would round is a `Decimal`.

Give a client several endpoints. It spreads its calls over them. A get or a transaction goes straight to its key's leader, if the client needs that node often and has reached it at the address that it advertises.
It uses up to 32 nodes beside its endpoints in that way. Through a gateway, or with `direct` set to false, it uses none. It keeps to one cluster, and refuses endpoints in several unless `cluster` gives the id that `ebb settings` shows.
If a node fails, or stops answering for about three seconds, the call goes to another.
A call, or a page of a listing, has 30 seconds in all, and ends within a few more unless its answer is still arriving.
