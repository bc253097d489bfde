# A pin's name could keep it out of the audit log

**Found by** trying each exemption in the log's rules from the command line.

**How it showed.** `ebb pin add scan/x --for 1h` left no entry. Nor did releasing any pin named `scan/…` or `preview/…`, even one whose adding was logged.

**Cause.** The pins that scans and previews take for themselves are not logged, and were known by their names alone.

**Fix.** The request must also be of the kind that only those readers send, which does not wait for the nodes to hear of it.
A program that speaks the protocol itself can still pass for a reader. No mark could prevent that, since the readers are in the client. So those requests are counted by user and address, as reads of the past are.
An entry for each would cost every long scan two more writes to the log.

**Tests.** `TestAPinIsLoggedWhateverItsName`, `TestAReadersPinIsCounted`.
