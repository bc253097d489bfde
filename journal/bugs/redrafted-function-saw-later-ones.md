# A function that was drafted again saw the ones after it

**Found by** an independent test of the clients, with no fault.

**How it showed.** One function carried a balance over to a new account, and the next deleted the old account. The customer's record, which the first had read, was written before the commit. The first fix committed the deletion alone. The first function then read no balance, and `commit` returned with the money in neither account.

A function that wrote nothing, because an earlier one had done its work, was also never run again if that one was left out.

**Cause.** A transaction was held back only by the earlier writers of its keys, and not by their earlier readers. The clients forgot a function that wrote nothing. The model judged one fix, and never the series that a commit makes.

**Fix.** A transaction also stays if an earlier one that read a key which it writes stays. The clients remember the keys of every function, run a silent one again if what it read may have changed, and refuse a new run that meets a later transaction which has committed. [The order of a draft](../order-of-a-draft.md) has the options and the costs.

**Tests.** `TestRedraftedFunctionSeesNoLaterOne`, `TestFunctionThatWroteNothingIsRunAgain`, `TestRedraftedFunctionIsRefusedAKeyOfALaterOne`, the likes of the last two in Python and TypeScript, and the model's `TestRoundsKeepTheOrderOfTheFunctions`.
