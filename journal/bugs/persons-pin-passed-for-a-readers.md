# A person's pin passed for a scan's or a preview's

**Found by** a reading of the rules for pins, as a lead, and then shown in the simulator.

**How it showed.** A pin named `scan/audit` or `preview/launch` was left out of backups, so a restored cluster lacked it. That cluster granted it at a time that the restore had left out.
A program that speaks Ebb's protocol could also add a pin with no end under `scan/0123456789abcdef`. The adding had an entry in the audit log, and a release under such a name has none.

**Cause.** Three places each had a rule for what a reader's pin is. Its kind went by the prefix, the node by whether the request waited, and the audit log by the whole name and the life.

**Fix.** A pin is a scan's or a preview's only if its whole name has the form that those make up, which no release has changed. Every other pin under those prefixes is a named one, also if an earlier release stored it.
The node and the audit log share one test for a reader's request, and the node refuses a reader's name to any other.

| Option | Verdict |
|---|---|
| Reserve both prefixes | It would break programs that use such names today. |
| Store the kind in the pin | The audit log would need a read before it could class a release. |

**Cost.** Such pins now count among the 1,000 named ones.

**Tests.** `TestPinThatStartsLikeAReadersIsAPersons` and `TestLastingPinIsRefusedAReadersName`.
