# An etcd put landed after its caller had gone, and behind a rewind

**Found by** an independent model's test of the suspected bugs.

**How it showed.** A client's packets were dropped for 15 s. It put a key with a deadline of 1 s, failed and exited. The key was rewound. The kernel then
delivered the put, which landed 26 s after its deadline and 15 s after the rewind.

**Cause.** Ebb's own client dates each try, and a range refuses one from before a rewind. An etcd call has only a relative timeout, so the node dated it on arrival,
and gave it a new date at each retry.

**Fix.** The date is that of the latest HTTP/2 ping that the client has answered without resetting the call. A refused try causes another ping, which a caller that has gone never answers.
gRPC cannot be asked for a ping, so the connection follows the frames and puts its own between them. An answer counts only once gRPC reads again, since it has by then acted on the resets before it.

| Option | Why not |
|---|---|
| Ping only after some seconds of silence, and date on arrival | A delay shorter than that still passes a rewind, which takes milliseconds. |
| Ping before each write, and date on the answer | The answer can be held up as well. It also costs every write a round trip. |
| Shorter keepalives | They only shorten the window. |

**Cost.** One round trip for the first write after 2 s without one, and up to four pings a second on a connection that writes. A proxy that answers pings counts as the caller.
The console's forms come over HTTP/1, which has no ping, and are still dated on arrival.

**Test.** `TestAPutThatTheNetworkHeldUpDoesNotLandAfterARewind`, in `test/etcd`, and `FuzzFrames`.
