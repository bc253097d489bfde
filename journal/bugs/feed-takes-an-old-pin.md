# A named feed took an earlier release's pin for its own

**Symptom.** Release 0.3.0 lets a user name a pin `change-feed/copy`. After the upgrade `ebb pin release` refused that name, and `ebb feeds remove` found no feed.
A new feed named `copy` got no pin of its own keys, and its consumer's saves later replaced the user's pin. This was found by reading the code.

**Cause.** Adding a feed used the code that advances its pin, which assumes that a pin of that name is the feed's.

**Fix.** Adding the feed is refused while such a pin exists. `ebb feeds remove` releases it, for its owner or an administrator of its keys.

**Test.** `TestFeedDoesNotTakeAnOldPinForItsOwn`.
