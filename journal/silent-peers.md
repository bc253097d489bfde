# Telling a dead peer from a slow one

## The problem

Writes should resume about a second after a leader is paused or cut off. Neither closes a connection, so a caller
that waits for TCP, or for its own deadline, finds out far too late. But a false verdict is costly too: every write in
flight becomes one whose outcome must be looked up, and on a slow link a large message would be cut off each time it
was sent.

## Options

These were ruled out by reasoning, not by trial.

| Option | Why not |
|---|---|
| gRPC keepalive | A client may ping no more often than every 10 s. |
| `TCP_USER_TIMEOUT` | The kernel of a paused process goes on acknowledging, as does a proxy. macOS lacks it. |
| A short timeout for each call | A call that waits for a lock looks the same as a dead node. |
| Ping all the time | An idle client of 300 nodes would send 3,000 messages a second. |

## The rule

While calls wait and nothing has come for 100 ms, ping. At 400 ms, fail the calls and redial. Three details keep that
from misfiring:

- **Any byte counts**, on the pipe or on the bulk connection, and not only a whole message.
- **Silence is counted in ticks, not elapsed time.** A process that was itself paused for a minute has counted one tick.
- **The limit grows** by twice the link's quickest round trip or twice the peer's slowest recent answer to a ping.

The allowance for slowness once held up a [failover](failover.md#the-clients-backlog) by a second. So it now covers only the calls in flight, which are costly to
give up on. New reads and writes are refused unsent at 400 ms, and go to ask the other replicas.

The count of silence first went back to zero whenever no call was waiting. A caller with timeouts under 400 ms would
then never have found a dead connection. Now only arriving bytes reset it.

Replication packets go one way, so their stream got an acknowledgement, at most every 400 ms. It is triggered by bytes
reaching the socket and not by packets, since one packet can take longer to arrive than its sender would wait. The sender
checks as it queues each heartbeat, so there is no timer.

The kernel repeats a lost SYN after 1, 3 and 7 s. To find a healed network sooner, a fresh attempt starts every 300 ms
beside those still waiting. A connection given up on is reset, so that what it still held cannot arrive much later.

## Measured

Two network namespaces joined by a bridge, one port of which was taken out and put back; one run each.

| Cut for | Calls fail after | After healing, calls work in | Packets arrive in |
|---|---|---|---|
| 0.7 s | 441 ms | 43 ms | 94 ms |
| 2 s | 453 ms | 79 ms | 79 ms |
| 3.3 s | 462 ms | 116 ms | 116 ms |
| 5.1 s | 417 ms | 173 ms | 173 ms |
| 8 s | 442 ms | 51 ms | 103 ms |

With the bridge limited to 10 Mbit/s, and a queue of 100 ms or of 1 s, a 4 MiB request and its 4 MiB answer took 7 s.
Neither they nor any of the 537 small calls beside them failed. Added delay and random loss were not measured.

## The price

A node that is starved of CPU for 400 ms looks dead. Its callers get retryable errors, and it is back as soon as it
answers a new connection.
