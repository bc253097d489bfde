# `--keys-from` took a listed key for a header

**Found by** an independent model's test of the clients.

**How it showed.** A listing of Ebb's own with a key such as `key` or `a,key` was read as CSV from that line on, so other keys were rewound.

**Cause.** The format was guessed from any line that looked like a header.

**Fix.** A table's header must be its first line, unless it is an export's. Listings quote a key that looks like a header, and a file that could be read either way is refused.

That left two files misread. A table of one column gave its header, `key`, as a key, and a listing whose first value was `Key` was refused. A first line of `key` alone,
quoted or not, can be either, so it is refused, and `key,` makes it a header. Reading it as a header would have dropped a key of that name in silence. A listing now quotes such a cell
in any column. Programs that write tables quote a whole header or only what needs it, so a quoted name beside a bare cell is Ebb's. Where no cell is bare, a letter is escaped: `"k\x65y"`.

**Tests.** `TestListsAreReadExactlyOrRefused`, `TestOneColumnOfKeys` and `TestEveryListingReadsBack`.

**Cost.** A sheet with title rows above its header is refused by `--keys-from`, with the line named.
