# HTTP feeds outlived their readers

**Found by** independent tests of the clients, and of the public interfaces.

**How it showed.** After some `HEAD /v1/feed`, or once a consumer's host had died, a node refused every new feed for as long as anyone watched.

**Cause.** A feed ends when a write fails. The server throws the body of a HEAD away, so no write failed. And the kernel goes on taking a quiet feed's watermarks for a dead host, until its buffer is full or it gives up after a quarter of an hour.

**Fix.** No stream answers HEAD. Every HTTP connection has the kernel end it once its peer has taken nothing for 30 s.

**Cost.** One system call for a connection. A consumer that stops reading for 30 s with its own buffer full is now dropped, where it was only once the node's buffer was full too. It resumes from its cursor.

**Tests.** `TestHeadOfAStreamIsRefused` and `TestFeedsOfADeadHostGiveUpTheirPlaces`.
