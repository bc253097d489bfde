# `--quoted` was ignored for tags

**Found by** an independent model's test of the clients.

**How it showed.** A freeze of a tag as Ebb prints it succeeded and stopped nothing.

**Cause.** Only keys and values were unquoted.

**Fix.** Tags, tag prefixes and users are unquoted before any command runs. Printed commands quote a tag that starts with a quotation mark.

**Test.** `TestQuotedAppliesToWriters`.
