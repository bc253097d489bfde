# A user with some rights was shown changes that a rewind never made

**Found by** an independent model's test of the public documents, and by one of everyday use.

**How it showed.** For a rewind of listed keys, such a user saw every write between the keys as discarded. Any partial list passed for the whole.

**Cause.** The trimmed record has no list, since that counts hidden keys. The client took a record with no list for a plain rewind of its spans.

**Fix.** The client goes by the rule, which says that the rewind was listed. The command says when a list is partial.

**Test.** `TestPartOfAListedRewindIsShownAsPart`.
