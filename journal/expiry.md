# Every request expires and applies once

This extends [exactly-once.md](exactly-once.md), whose rule for retries stands.

## The problem

That rule assumed that a network never repeats a request, and that only a live caller sends one again. Both were wrong.

- A node stalled as a rewind arrived. The command gave up, `ebb rewinds` was empty, and the operator ran it again. The node woke 150 s later and ran the first.
- A node that carried etcd's puts was paused while the user's right was revoked and the damage rewound. Up to 233 revoked writes landed when it woke.
  The leader did refuse their old tries as stale. The node's router then did what a live client should, and sent them again under a new date.
- Without TLS, a connection's bytes that were delivered again within 10 s applied twice, since a first try looks for no earlier one.

The simulator never repeated a request, never held one up for more than 5 s, and had no node that wrote on someone's behalf.

## A copy of a try

| Option | Outcome |
|---|---|
| Treat every try as a retry | A read of the disk before every put. It is also not enough: a try that was refused leaves nothing to find, its sender has been told that nothing was written, and its copy may then write. |
| A set of request ids at each leader | It has the same hole, and 10 s at 250,000 writes a second is 2.5 million entries. |
| A Bloom filter in front of the read | Fixed memory, and the same hole. |
| **Number the tries, and serve each number once** | Chosen (`route/replay.go`). |

A node keeps one bit for each try, in words of 64 by sender, grouped by the try's date. A try is refused 10 s after its date, so a whole group is dropped at once.
A sender counts its tries to each node apart, so 64 writes share a word. With one counter, a sender that spread over more than 64 nodes cost a word for each write: 11 million words on a node that takes 250,000 writes a second.
`BenchmarkAdmit` took 151 ns a try, on a machine with three times as much work as cores.

A number must be used up by whatever refuses its try, and not only by the node that would serve it. The port refused for want of memory, and a relay for want of a path, before the number was looked at. The sender then wrote under a new one, and a copy of the first wrote again.
Both now use the number up. A try dated over 10 s ahead is not remembered, or a user could fill the node's memory with dates that never pass. It is answered "interrupted", since its copy may be served in time.

A copy is answered "interrupted", never "refused", because on one connection its answer can overtake the first one's. For the same reason the bits outlast the 10 s by the longest try.

These bits belong to one process. One seed in 80,000 gave a try to a node's clone, which refused it, and a copy to the original, which served it. The sender had written again, so an add applied twice.
Without TLS, a connection's bytes were good on any other connection. The handshake now has the dialler repeat a random number, which costs no round trip, and the simulator no longer carries a request between two copies that run at once.
The black-box test answers that challenge afresh when it plays a tape, or no copy would reach the bits. With the bits taken out, one round of nine such faults had 1,241 violations, and with them five rounds had none.

## A node that stalls with a request

A deadline cannot help, since it runs on the clock that stopped. Our first plan was an expiry inside each transaction, for the leader to check. It turned out that none is needed.
A leader already refuses a try that is 10 s old, so it is enough that the carrier never dates a try after the expiry (`route/origin.go`).
A node that wakes with a frozen clock sends an old date, the refusal tells it the time, and it finds that the request has expired. The price is that an expiry is exact only to 10 s.

Expiry does not stop a revoked write after a pause of 2 s. So the carrier sends the hash of the user's token, and the node that serves the try checks the rights again.
We rejected sending the edition of the users that the carrier had used: any change to any user would then fail the writes of every node that was a few milliseconds behind.

Requests from etcd's clients and from browsers carry no date, and may wait out a pause in the kernel's buffers. The node takes a leap of over 5 s in cluster time or in its monotonic clock for a stall, refuses what comes on its old connections, and closes them a second later (`server/stalls.go`).
We first watched cluster time alone, and the test of this failed on a busy machine: a paused process can read a request before its loop has moved that clock.
Refusing only for a while after waking is not enough, since TCP may take minutes to send again to a machine that was frozen. Closing at once would make the npm client repeat the calls that were under way.

The network can still hold such a request for 90 s, until the connection's keepalive fails. Pinging every connection each few seconds would shorten that, but would drop clients whose process stalls for as long, and the npm client then sends its writes again.

## A write that lands behind a rewind

A try that a paused node has already queued, or that the network holds, is good for 10 s. That is long enough to stop a bad deploy and repair its damage, and the try then damaged the key again. We first took this for a limit to state, and made a test that had met it avoid it.

A range now refuses every try dated before its latest rewind, at the anchor and at each prepare. It already stored that timestamp. A sender that is still there sends the try again, so a write that the fence held up pays one more round trip.
Sparing the writes that reached the leader before the rewind would save half of those trips, but the rule would then rest on when a clock was read.

## A rewind that is not on record

Here a bound in time is not good enough, because an operator looks within seconds.

| Option | Outcome |
|---|---|
| Expire the start before the client's deadline | Wrong if the client is killed, or the meta range's clocks stand still. |
| Each listing raises a floor, below which no start is accepted | Every listing writes, and a script that polls starves every start. |
| Record the job, and run it once the client confirms | Exact, but it adds a phase that every listing must explain. |
| **A ticket** | Chosen (`rewind/ticket.go`). A start first stores a ticket, and then uses it up as it records the job. A listing gives the tickets that are out two seconds, and then voids them. |

A listing usually finds no ticket, and writes nothing. A start costs one more request, two more reads and one more write in the meta range.

The console is the client of its own rewinds, so a stall of its node ends the attempt. One of under 5 s goes unnoticed, while the browser still waits.

A token that was used again returned its first job whatever the new plan said, which reported success for a rewind that never ran. It is now refused.

## The finer rules, at `8fa4fda2`

A client dates its tries by the latest time that a quorum of the timekeepers is known to have reached, which every answer tells it. So no one clock can make a try seem newer than it is.
It also sends the highest clock that it has heard, and falls back to a leader's if that is over 250 ms behind.

Each try has a date and a number. A node serves each number once, and refuses a date over 10 s old. The sender of a transaction of 1 MiB or more **renews** the date while it waits, since copying it may take longer.
A range refuses a try that is dated before a rewind of its keys. When a node writes on behalf of a caller, it dates no try later than the expiry of the caller's request. An etcd write counts as sent when its caller last answered a ping. A sender that cannot reach a node sends its tries through a third node, which passes them on unchanged.
