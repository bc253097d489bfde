# Three incidents, repaired from the guide alone

The guide was followed by a reader who had seen the manual and the billing application, but neither Ebb's source nor any repair script.
Three nodes held ten tenants and 40,000 invoices, while six threads issued, posted and paid invoices. The audit compared an export with the application's log of acknowledged work.

| Incident | Commands | The books afterwards |
|---|---|---|
| Ten times the tax on 1,540 invoices, which were posted, and in part paid | `pin`, `history`, `activity`, `freeze`, `diff`, `settings`, the guide's program, its preview, the program with `--commit` (4 s, two fixes), a count, two releases | Right |
| An untagged script blanks 40,000 addresses | `pin`, `history`, `activity`, a preview, one `fix --revert --field` (1.3 s), a count, a release | Right |
| A tenant of 18,614 keys is deleted, and the window passes. Nothing writes to it. The traffic had stopped before the restore. | `history --backup`, and the `restore` that it printed | Right |
| A tenant of 14,499 keys and its undeclared counter are deleted. Two customers then sign up, and get invoices 1 and 2. | `pin`, `history`, `history --backup`, `settings`, a preview, one `restore` (0.8 s) | One balance and two index entries were wrong, and two old invoices were hidden. The restore had listed the 11 keys that it kept. |

No payment was lost, and the numbers had no gap. The guide's program was written for this application and ran unchanged, so the first row does not show how hard it is to write one.

## What misled

- `activity` ends by offering a rewind, in both of the first two incidents. In the first, its preview was refused, advised wider spans and named no fix. That way leads to 1,099 deleted invoices. The guide now says to choose first. The refused preview now says what it would delete, and offers the fix first.
- A draft's preview ends "To commit it: ebb fix --apply ID", which would have left 57 invoices wrong. The guide now says why the program must commit.
- For old damage, step 1 led straight to the restore, past the declaring of counters. Step 3's `diff` is refused there.
- The restore warned that it "raises the numbers that have fallen since the backup: "seq/t07" from 4184 to 2", which reads as lowering one. The numbers now follow "fallen".
- The guide named a reused invoice number as something to mend after a restore, but not a balance that had started again.

## Confirming twice

Six tabs that confirmed one plan at once started six fixes, or three to six rewinds: each looked for an earlier job before any had been recorded. One form that was sent six times started one, by its token.

The first try gave all previews of a plan one token, until another job had started. But a second tab could then not start the plan after the first had cancelled it, and tokens are kept by user.
Next, forms took turns on their node, and looked again in their turn. That listing must not void tickets, or two forms would void each other's. Forms on different nodes still raced, so [a conditional start](bugs/two-consoles-started-one-plan-twice.md) replaced the turns.
