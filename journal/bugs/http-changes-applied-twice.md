# One release applied twice, and ended a later freeze, pin or feed

**Found by** an independent test of the clients.

**How it showed.** The link to one node was slow, so Python sent `unfreeze` to another, and returned. The user added a freeze of the same name. The first copy then arrived, and released it. A change whose answer was lost also left two entries in the audit log.

**Cause.** The Go client names each change to the cluster's records, and the records keep a receipt of it. Over HTTP, each node made up a name of its own for the copy that it got.

**Fix.** The header `Ebb-Call` gives that name, and both clients send it. A node mixes in the login and the input, so that nobody gets another call's receipt. `open_feed` takes its consumer from the receipt.
The clients also took `not_found` after a lost try of a release for success, though that try might yet arrive. It is now an unknown outcome, as in Go.

| Option | Verdict |
|---|---|
| `Idempotency-Key` | Receipts are stored and dropped by their call's start, which a key lacks. It would need a second kind of receipt. |
| Refuse a copy dated before the name's last change | Each removed name would need a record, and a resent change would still be audited twice. |
| Take the start from the last `Ebb-Time` | An idle client's is too old. If its first try were lost, no later one could apply. |

**Cost.** Each such call first asks for the time. Nodes of 0.4.0 ignore the header.

**Tests.** "release arrives late" and "change is resent" in `test/clients`.
