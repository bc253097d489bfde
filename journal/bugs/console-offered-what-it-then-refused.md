# The console offered what it then refused, and had smaller faults

**Found by** an independent test of the console.

**How it showed.** A user with only `read` got 403 from Next page, and anyone was offered the forms that remove a check or change an index. Minutes after a pause of the node, a fresh form got a bare 503. A check's breaks stopped at 50 and led nowhere. A fix was called a rewind once it was undone, and its page had no time or deadline. A refused index lost what had been typed, and two links dropped what had been picked.

**Cause.** The next page named the first one's time, which takes `history`. Pages did not know which keys the user administers. A connection that has only read outlives a pause, and a form that came on it could not be dated.

**Fix.** Such a user's next page reads the present, as the command's does. The forms follow the user's rights. A form on a connection from before a pause is sent back with that connection closed, so a browser that still waits sends it again, as for any old date. The breaks have pages, and links to their keys and transactions.

**Tests.** `TestConsoleOffersAReaderOnlyWhatItMayDo`, `TestConsoleRepairsOnlyAChecksBreaksWithinTheUsersKeys`, `TestConsoleTakesAFormOnAConnectionFromBeforeAPause`.
