# HTTP writes landed after a repair, though their callers had given up (the rest is assumed)

**Found by** checking the API against the promise that a write lands after a rewind only if its sender is still there. It is open only behind a proxy.

## Large writes of the TypeScript and Python clients

**How it showed.** A proxy held a put until the client had given up and the key had been rewound, and then delivered it. A put of 10 bytes was refused. One of 2 MiB overwrote the repaired key.

**Cause.** The clients left `Ebb-Sent` off a body of over 1 MiB, so that it could take longer to send than the 10 seconds for which a date lasts.

**Fix.** They date every write, and one that takes too long is refused. A date in an HTTP trailer would serve slow links too, but it needs chunked bodies and a second
request for the time. It was not built. Six dated transactions of 16 MB at once, on nodes of 256 MiB, took 0.7 to 2.1 s.

**Tests.** "a large write is dated too", in each client.

## Undated writes during a short pause

**How it showed.** Callers sent writes to a paused node and closed their connections. Another node then made a rewind. The pause was under the five seconds after which a node
refuses all that has waited. On connections that had been used before, 13 of 1,200 writes landed after the rewind. A first trial of 40 showed none, and nearly hid the bug.
On new connections, which is how `curl` sends them, 1,897 of 2,000 abandoned writes were applied.

**Cause.** Go's server learns of a closed connection from a background read, which begins only once the body has been read. The write raced that read.

**Fix.** Before each try of a change, the node asks Linux for the connection's state. That is one system call.

**Test.** `TestWriteWhoseCallerLeftDuringAShortPauseIsDropped`.

## Undated writes whose close is lost

**How it showed.** In an independent test of 0.4.0, a caller's link failed as it sent a put. It gave up, and the key was rewound. When the link returned, the kernel sent the put again and the close was lost. The put landed 25 s after its caller had gone.

**Cause.** A node dated such a write as it arrived.

**Fix.** It dates it by the latest bytes that the caller's machine has acknowledged, since a closed socket answers data with a reset. [The decision](../dating-plain-http-writes.md) has the options and the cost.

**Tests.** `TestUndatedChangeWaitsForASignOfItsCaller` and `TestUndatedWriteFollowsARewindIfItsCallerIsThere`.

## What remains

A proxy that holds a request and then delivers it gives the node exactly the bytes and acknowledgements of a caller who has just sent it. So does one that answers the node's pings for an etcd client.
No rule at the node can refuse the one and accept the other. So the caller must say more: a date, or an answer to the node's question.

**A failed attempt.** HTTP has one question that a proxy passes on, which is a redirect. That [fixed the console](console-form-lands-late.md#behind-a-proxy), and was then built for every undated change under `/v1/`. Each of these callers sent one put to three nodes.

| Caller | Written | It was told |
|---|---|---|
| `curl -L`, and `fetch` in Node.js | Yes | |
| Python's `urllib` | No | An exception |
| `curl`, as in the manual, and `curl -f` | No | Exit code 0 |

So it loses every write of a common caller in silence, to save a rare one, and it was not kept. A refusal in its place would be loud, but would stop every undated write that works today.
Asking only where `Via` or `X-Forwarded-For` shows a proxy would do the same to all callers behind a load balancer, and miss proxies that add neither.

etcd's protocol has no date and no redirect. Its clients do not resend a write that a node has answered, so there no fix is possible.
`TestUndatedWriteThatAProxyHeldLandsAfterARewind` is expected to fail.
