# The command line in an incident

The person typing is tired and the command changes millions of keys. These choices follow from that.

**An empty argument never widens anything.** `--prefix "$P"`, `--only-tag "$TAG"` and `--as-of "$T"` with an unset
variable would mean every key, a plain rewind and the present. All are errors, as is a file that names no keys.

**Ages count from the cluster's clock,** because `-5m` on a laptop that is two minutes fast would rewind to inside the
damage. The clock comes from any one node. Asking for `now` would need every range's leader, and so fail during an outage.

**Local times are resolved by hand.** `time.Date` picks one of a repeated hour's two instants, and shifts a skipped
time, without saying so. Package `when` tries the offsets of a day before and a day after, and refuses unless exactly one fits.

**One way to show bytes, and it reads back.** Plain text stays plain and anything else is Go-quoted, on a terminal or
not, since a pipe often ends at one. The first column of each listing is therefore a valid line for `--keys-from`: a
list of conflicts needs no format of its own. Arguments are literal unless `--quoted` is given, because `"paid"` with its quotes is a common JSON value.

**A rewind is counted twice.** Writes go on while the prompt waits, so the preview is stale by the time of the commit.
Asking again whenever the counts differ would never end under live traffic. The command instead counts what the rewind
really discarded, afterwards. If that count fails the exit code is still 0, because the rewind stands.

**Ctrl-C stops the waiting, not the job.** A dropped connection must not abort a repair, and a cancel can lose the race with the
commit anyway. The exit code is 7, outcome unknown, and the message has the commands to follow and to cancel.

**Transactions are words, not flags.** `--put K=V` cannot express a key with `=` in it, and flags lose their order
around `else`. `put K V` has neither problem, and the same parser reads standard input.
