# Freezes

## The problem

A repair beside a deploy that is still writing repairs nothing for long: in a trial, 600 more bad keys landed within a second
of the rewind. Stopping a fleet takes minutes, and the store can refuse its writes at once. The promise that an operator needs is sharp:
once the command has returned, no chosen write commits, even one that was already on its way.

## Where a freeze lives

These were weighed by reasoning. Only the last was built.

| Option | Cost of adding one | Why not |
|---|---|---|
| Check at the front door, as rights are | One meta write and a round of reports | A request that has passed the door, or a prepared transaction, still commits. |
| Send it with the policy, as pins are, and check at leaders | The same | A node that was cut off during the round can later win an election and know nothing of it. Waiting for every node makes one dead node stop the first step of a repair. |
| Have leaders hold a lease on the policy | The same, and a timeout for silent nodes | Every write would then depend on the meta range, and on clocks that can stand still. |
| **Log it in each range of its spans** | One log entry a range, in parallel, and two meta writes | It needs a majority in each range, as the repair does anyway. |

A logged freeze travels with splits, snapshots and elections for nothing, since it is one more of the range's records.
A write pays for it only in a range that has one: a comparison of its tag and user, and then a search of the spans.

## Writes on their way

The first plan was for a leader to refuse writes from the moment that it stamps the freeze, which needs a second list of freezes, those in
flight, that dies with the leadership. It is simpler to refuse only by what has applied, and to hold the *answer* until nothing that the freeze
chooses is in flight or prepared in the range. A later leader applies the freeze before it serves, and its log can hold no chosen write that this
one did not see. The answer is the range's last applied stamp. A resolve moves that past its transaction's commit, so the highest answer is a
timestamp above which no chosen write commits, and the checkers test exactly that.

The simulator found a hole in that, about once in 2,000 seeds. A short freeze reached a range after it had expired there, so the range waited for nothing
and answered with its last stamp, and a write that was still prepared then committed between that stamp and the expiry. The first mend had such a range answer
with the expiry itself, which claims nothing. One seed in 25,000 still failed: a write stamped before the expiry committed after the call had returned. Now a range waits for every
chosen write stamped before the expiry, however late the freeze arrives, and the special case is gone. Making a freeze last longer has a like gap, so it clears the freeze's timestamp until every range has answered again.

A transaction that only reads frozen keys is not waited for. Otherwise the deploy's own stream of such transactions could hold the answer off for ever.

## Late copies

Any node carries out the request, and its tries can arrive minutes late. So a range merges copies instead of obeying the latest: the expiry only rises, a release
wins, and a released freeze is kept until it would have expired. A freeze is known by its name and the time that it was first recorded, so the
tombstone of one does not hold off the next of that name.

For the same reason, adding a name again with other keys or another filter is refused instead of replacing the first. A replacement would be a release and an
add that could each stop half way, and it would let a slip of the operator's narrow a freeze in the middle of an incident.

The meta range's record is written before any range hears, and deleted after the last has. A call that is cut short therefore always leaves
something to list (`adding` or `releasing`), and running it again finishes it. Nothing finishes it in the background: the caller has been told that the outcome
is unknown, and every freeze expires.
