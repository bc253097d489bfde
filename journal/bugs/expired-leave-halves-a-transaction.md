# Past the window, any unpinned `--leave` let a repair take back half of a transaction

**Found by** an independent model's test of the fixes to repairs.

**How it showed.** A payment wrote a pinned account and an unpinned ledger. Past the window, a repair of the account was refused. With `--leave counter/`, which never had a key, it committed
under `--yes`, and listed the payment as cut.

**Cause.** Once a left span had lost its history, the plan could not tell a write there from one in any other unpinned key. It gave the transaction the benefit of the doubt, so that
[pinning the damage would be enough](pinned-repair-needs-its-left-keys.md).

**What cannot be known.** Take a payment whose second write went to a counter, and one whose second write went to a ledger. Once both keys have been written again and collected, the two leave the same bytes.
No rule can accept the first and refuse the second.

**Fix.** The plan takes back only what it can show to be whole (`repair/left.go`). It counts the left writes that are still in force at the window's edge, such as receipts and a counter's last add.
For the rest it searches every key that is neither in the spans nor left. If those have lost their history too, it refuses. The preview then prints the command that leaves every key that is not pinned.
That always passes the search, still refuses a write to another pinned key, and still keeps or discards dependents as asked. Its record shows what was left.

| Option | Why not |
|---|---|
| A flag that says "trust me" | `--leave` already says that some keys may stay. A second way to say it needs a field, a version and a rule of its own. |
| Refuse, and point to `cut` | That also stops keeping the transactions that good writes build on. |
| Each version records where its transaction wrote | It costs every write, helps no stored data, and a digest cannot be checked against any span. |
| A pin holds a stub of every transaction's writes in all keys | A pin of one tenant would cost the whole cluster about 40 bytes a write for a week. |

**Tests.** `TestExpiredLeaveHalvesNoTransaction` and `TestPinningTheDamageIsEnoughToRepairIt`. The simulator's checker had accepted extra cuts here. It now demands the exact account and listing of every such repair that commits
without `cut`, and accepts a refusal only if a transaction wrote a left key.

**Cost.** With a busy counter, pinning only the damage takes one more command. Leaving all other keys needs the right to their history; a user without it must ask, or use `cut`.
