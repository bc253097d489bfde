# An expired prefix that repairs always leave refused a narrow user's repair

**How it showed.** A user with rights over invoices and accounts pinned those, and repaired after the window had passed. The repair was refused, since the counter's history was gone and
its transactions could not be shown to have written nowhere else. That user could not have pinned the counter. Their previews took no pin at all, because the request named it too.

**Cause.** The setting spares a user the right over the prefixes that are always left, but pins still demanded it.

**Fix.** The node adds those prefixes to each named pin and each preview's, if they have history from its time. A preview that is denied its pin asks again for only the plan's own keys.

| Option | Why not |
|---|---|
| Let anyone pin those prefixes | Every user would have to know to name them, before the window passed. |
| Take missing writes to have been in left keys | A transaction that also wrote elsewhere would be cut without a word. |

The price is that a long pin of one tenant also keeps the history of everyone's counters and outboxes.

**Tests.** `TestSupportFollowsTheRecoveryGuide` and `TestNarrowUsersPreviewPinsTheKeysThatAreAlwaysLeft`.
