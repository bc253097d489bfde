# Links and labels of the console said one thing and did another

**Found by** an independent test that made a whole repair in a browser. Nothing was lost.

| How it showed | Fix |
|---|---|
| "Back to the preview" left a saved preview for a fresh one, with no bound on changed sides. | The preview's id is in every link of its page. |
| The page that commits a saved preview gave old facts as current, and hid its limit on discards. | It says when they are from, its button has no count, and the limit can be changed. |
| "The real data at that moment" showed no changes, from a list of a preview's changes. | It leads to the data, or to the real changes since the time that was picked. |
| An undone rewind offered to take back all its conflicts, which took back everything again. | They can only be ticked. |
| A key's link left the previewed data without a word. | The key's page says so. |
| A copied link to totals showed the past under an empty "As of". | The field has the time. |
| Two buttons led to a hint and no preview. | One carries "every key", and the other the time before the first transaction. |
| `ebb dev` numbered a dead node otherwise than Health did. | It names the address. |
| A refused preview was headed as one that changes keys, and the Timeline took an expired moment in silence. | Both say so. |

**Cause.** Each link was built from the parameters that its page happened to have.

**Tests.** Three in `test/console/truth.test.js`, from "keeps to a saved preview" on. None checks the dead node's name or the refused heading.
