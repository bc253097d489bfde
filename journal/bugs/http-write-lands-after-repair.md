# HTTP writes landed after a repair, though their callers had given up

**Found by** checking the API against the promise that a write lands after a rewind only if its sender is still there. No release had it.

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

## What remains

An undated write can still land late if the end of its connection is held up or lost. HTTP/1.1 has no ping with which a node could ask whether the caller is there.
Requiring `Ebb-Sent` would close the gap, but no single `curl` command could then write. The manual states the limit.
