# "Take back only one" took every transaction with that timestamp

**Found by** two independent models' tests: of a billing service repaired by the manual, and of the console.

**How it showed.** With 48 writers in 12 ranges, two transactions shared a timestamp after a few hundred. The guide's `--until AT --to AT-1` took
back both, and discarded another tenant's payment. The console's link did the same, and for an import took every row of the batch.

**Cause.** A timestamp is unique only within a range, and a batch's rows all have one. The list of transactions had no other name for them.

**Fix.** The list gives each an id: its timestamp, and the hash by which chains already know it. A filter can name that (`--only-transaction`,
`RewindPlan.Only`), and `Chain.Assign` tests it. The indexes do not, and so only read a little more. The nodes refuse the old recipe if it
chooses several transactions. At first only the client's preview did, so `Client.Rewind` and older clients still took them all. The reproducing script follows the old recipe, which cannot say which of the two it means, so a copy was run that
requires that refusal, and then makes the same demand of the id.

| Option | Why not |
|---|---|
| Narrow the spans to the transaction's keys | What builds on it wrote other keys, and widening to those takes in the neighbours again |
| Leave the other transactions' keys | A balance that both add to would keep the bad add |
| Make timestamps unique | It would not part a batch's rows |

**Cost.** A marker stores the id, so such a rewind needs cluster version 3. The client checks that too, so that the refusal names the upgrade.

**Tests.** `TestOneOfSeveralTransactionsWithATimestampIsTakenBack` in `client`, `TestTakingBackOnlyOne` in `cmd/ebb`, and "takes back one transaction
of several" in `test/console/truth.test.js`. That one also covers a ticked conflict whose advice grew to all of them, and a link that outlived its transaction.
