# A transaction function summed a put and an add past the limit

**Found by** an independent test of the clients.

**How it showed.** A Python function put 9223372036854775807, added 1, and stored a number to which no node can add. An add to `+5`, which a node takes, was refused. TypeScript had the same code.

**Cause.** A transaction writes each key once, so the client merges a put and an add. It did so by rules of its own.

**Fix.** It takes the numbers that a node takes, and refuses an overflow of 64 bits. Leaving the sum to the node would need two writes of one key in a transaction, which the history cannot hold.

**Tests.** "A put and an add come to what a node would make of them", in Python and in TypeScript, which compares the two.
