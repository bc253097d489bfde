# A draft's commit denied what an earlier fix had written

**Found by** an independent test of drafts.

**How it showed.** Ctrl-C interrupted `commit()` while its fix ran. A second call met an error, and gave the outcome `not_applied`, though the first fix had committed part of the draft. The same happened after a program had run the uploaded draft itself.

**Cause.** Only a fix that `commit` saw commit something counted. Python also remembered a fix under way only after an error of Ebb's own.

**Fix.** In all three clients, transactions that are left out as `earlier_fix` count as committed. Python chooses the fix's key before the call, and keeps it after any interruption. The next call follows that fix, and lists it.

**Left.** If the program ran the fix itself, and `commit` fails before a fix of its own has ended, the outcome speaks only of that call. "A commit denies a fix that the program ran" shows that in Python and in TypeScript, as a known bug. The next thing to try is to remember that `upload` has handed the plan out, and to say `unknown` from then on.

**Tests.** `TestCommitOwnsUpToAnEarlierFix`, and "A commit owns up to" in Python and in TypeScript.
