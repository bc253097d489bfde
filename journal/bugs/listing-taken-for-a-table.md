# `--keys-from` took a listed key for a header

**Found by** an independent model's test of the clients.

**How it showed.** A listing of Ebb's own with a key such as `key` or `a,key` was read as CSV from that line on, so other keys were rewound.

**Cause.** The format was guessed from any line that looked like a header.

**Fix.** A table's header must be its first line, unless it is an export's. Listings quote a key that looks like a header, and a file that could be read either way is refused.

**Test.** `TestListsAreReadExactlyOrRefused`.

**Cost.** A sheet with title rows above its header is refused by `--keys-from`, with the line named.
