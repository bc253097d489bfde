# A plan that discarded one transaction went on to discard 41

**Found by** using the console in Chromium as support would.

**How it showed.** Between a preview and its confirmation, 40 more good transactions built on the damage, and all were discarded.

**Cause.** The default bound was twice the preview's count and 100 more, and the form had no field for it.

**Fix.** It is twice the count, in the client and so everywhere, and the form has a field. A small plan on busy keys is now refused more often, which costs a second preview.

**Tests.** The two of [the follow-up](follow-up-takes-later-good-writes.md).
