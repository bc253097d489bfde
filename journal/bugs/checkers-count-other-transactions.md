# Suspect: outside checkers counted a rewind's transactions differently

**Found by** two independent models' checkers, once each. A third passed over two kinds of mismatch by default.

**What was tried.** The third ran 3,900 random histories on three real nodes with nothing passed over, and its failures were shrunk.

| Mismatch | Times | What it was |
|---|---|---|
| One more transaction undone than expected | 12 | Nine were shrunk. In each, an earlier `cut` had switched the record of a span delete apart from its writes, and had listed it as cut. A later rewind rightly counted the record. The checker has one state for each key, and cannot hold both. |
| "Not found" over a span delete | 4 | One was shrunk: a plain rewind of keys that never existed, over which a span delete had passed. It is refused as documented, and nothing is recorded. |
| A listed span lacks a key | 1 | The key was outside the rewind's spans, which a listing leaves out. |

The first two checkers' records are gone. One of them says that it leaves span deletes open when it counts, which fits the first row.
Two real wrong counts have been fixed since: [a half called whole](undo-that-cuts-calls-a-half-whole.md), and [a repeated undo of a span delete](repeated-undo-switches-a-span-delete.md). Nothing shows whether they saw either.
