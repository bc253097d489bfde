# Adds, and what a version records

**Problem.** A balance kept by read-modify-write has two faults. It cannot be repaired: a later good put contains the bad amount, and
following the recovery guide left 194 of 200 balances wrong. And it is slow: each transfer holds its account for a round trip to
the client, which [allowed under 1,000 a second](hot-keys.md). An add records what was meant, and needs no round trip.
[Hot accounts](hot-accounts.md) has the speed; this entry has the meaning.

## What is stored

| Option | For | Against |
|---|---|---|
| Only the amount, summed by readers | An add reads nothing | Every read, scan and export replays a chain, and no condition or overflow can be judged at commit |
| Only the result | Nothing changes on disk | A repair cannot tell an add from a put |
| **Both** | Reads are as before, through every protocol, and a repair has the amount | A few bytes more |

The leader works out the result and logs it, so applying an entry still reads no data. The value stays decimal text, so that `put`,
`get`, imports and etcd's clients need no new type. One function in `keys` says what a number is, for adds, conditions and repairs alike.

A version also records its user, and how many versions its transaction wrote. With that count a repair can tell that it has
not seen all of a transaction, without each version listing the other keys. Only the ranges know how many keys a span deletion finds, so each prepare
reports its count, and the decision carries the total to the locks. A log entry or a decision without a count can only come from format 1, so its
versions are stored as format 1, and a repair knows not to trust their count. The flags became a uvarint, which reads format 1's byte unchanged and has room for more.

The user comes from the login, at the front door, and travels in the transaction because a lock must keep it until it commits.

## An add that cannot be made

My first plan had a prepare refuse a value that is no number. That is wrong twice. The branch with the add may not be
taken, which only the anchor knows. And a retry may overflow just because its first try succeeded, and would report that nothing was written.
So a prepare locks as usual and reports an error for each branch. The anchor first looks for an earlier try, then picks the branch,
and only then fails. It also checks that the attempt has not been aborted, since otherwise the ranges may not have held those values together.

A transaction can have one false condition and one on a value that is no number. If the error always won, no range could answer early on a false
condition. If the first in the list won, the answer would depend on where ranges divide. So a false condition always wins.

## A retry returns the same sums

| Option | Against |
|---|---|
| Keep the sums in the decision | Decisions go after 2 s, and a transaction in one range has none |
| Keep them in the anchor's version | Every version pays for a rare event, and 10,000 adds would put 80 KB in one |
| Let the client read them | It may lack the right to read the past |
| **The nodes read each added key as of the commit** | A retry that finds its first try costs one more read |

The retry's own locks cannot block that read, since they were taken after the first try's were resolved. If the history has gone, the outcome is
reported as unknown. An add needs the right to read as well as to write: even without its result, its errors would reveal the value.

## Negative numbers on the command line

`ebb add k -30` looks to the flag parser like the flags `-3` and `-0`. Requiring `--` would make the commonest use fail. So `add` and `txn` hide
an argument that starts with a minus and a digit from the parser, unless it is a flag's value. No flag of theirs starts with a digit.
