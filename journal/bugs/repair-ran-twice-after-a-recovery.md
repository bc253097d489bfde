# A repair that was sent again after a recovery ran twice

**Found by** an independent test of the operator's tools.

**How it showed.** A fix with the idempotency key `INC-7` doubled a total, while the meta range's survivor was cut off. The other two meta nodes were lost. The recovery found the commit in the data's range, and kept it. The same request then doubled the total again. A plain rewind that ran again discarded a later good write.

**Cause.** Only the meta range has a job's token. The record that stands in for a lost job has none, and a token that was not on record was taken to be new.

**Options.**

| Option | Verdict |
|---|---|
| Store the token with the commit in each range | A range forgets old commits, and the recovery then finds them only by their versions. Jobs of 0.6.0 have none either. So the refusal below would still be needed, beside a new field in every fence. |
| Compare the plan with what is known of the lost job | Only its time and its kind are known, and a plan may find its time anew at each try. |
| Refuse every start until an operator confirms | Repairs are what an operator needs just then: the manual says to take back cut transactions. |
| **Refuse every start whose token may have been sent before** | Chosen. |

**Fix.** A recovery of the meta range writes one record. While that is there, a token that is not on record is refused with an unknown outcome. `ebb ranges confirm resends` deletes it.

My first fix refused only if the recovery had found a commit with no record. An independent test then resent a rewind that had changed nothing. No range had logged it, so the recovery found nothing, and its second run discarded a later write. The rule that asks nothing of what was found is also shorter.

The Go client, and so the command, now makes up its token from the start's first ticket. A node that sees a token with its own ticket knows that it has been sent with no other, and lets it pass. That needs no new field, so nodes of 0.6.0 take it as any token.
I first thought that this was enough. But the survivor may have a ticket and not the job that used it up, so a recovery now voids all tickets.

**Cost.** After every recovery of the meta range, repairs from the console, Python, TypeScript and Go clients of 0.6.0 wait for the confirmation too. The Go client tries again until its timeout before it reports the refusal. A recovery that 0.6.0 ran left no such record.

**Tests.** `TestRepairWhoseTokenARecoveryLostDoesNotRunAgain`, `TestRewindThatChangedNothingDoesNotRunAgainAfterARecovery` and `TestStartThatIsRetriedThroughARecoveryRunsOnce`.
