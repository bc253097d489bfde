# Beside a pin that started at the byte 0, a preview of all keys failed with "the key is empty"

**Found by** an independent model's check of a record of clients' requests.

**Cause.** The set of all keys starts at the empty string, which is no key. Taking the lowest keys from it leaves a span that holds nothing, and the client
put that through the check that it applies to a caller's spans. Leaving the lowest keys did the same.

**Fix.** Every set that the client turns back into spans goes through `spansOf`, which drops that one. Dropping it in `keys.Subtract` was not done: the
directory of ranges subtracts spans too, and a range can be just that span.

**Test.** `TestARewindOfAllKeysBesideTheLowest`.
