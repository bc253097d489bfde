# Changes to users, pins and settings

## The problem

`ebb users` read a user and wrote it back whole. A revocation beside a grant exited with 0 and left the right in 13 of 30 tries, and a removal beside a new token brought the user back.

| Option | Outcome |
|---|---|
| Write back only if the record is unchanged | Every caller needs a loop, and must tell its own lost try from another's change. |
| **Send the change, and apply it to the record as it commits** | Chosen (`ChangeUser`). The receipt that makes it apply once also keeps its result. |

We then read every other change to the records. Settings, node states, the registry and jobs were already changed inside one transaction. Two checks were not.
A pin's owner was checked at the front door, against a policy that could be old, and is now checked in the transaction. The question before shortening retention was about a value that could change while the person thought, so the change now names the longest retention that it may replace.
A node that could not read the meta range also gave its cached pins and settings without a word. The answer is now marked as stale.

## When a revocation is done

A change waited for the live nodes to hear of it, but succeeded even if they had not. So a node that was out of touch for a second still let the user write after `users revoke` had exited with 0.
A change that may take a right away now ends in "outcome unknown" until every live node has confirmed it. The client's retry finds the receipt and asks again, so the command waits at most until a silent node counts as down, which takes 3 s.
A node that is cut off for longer goes by the users that it knows. Only a lease on rights would close that, and every write would then need the meta range.

## Renewing a pin

`pin add` with the same name replaced the pin, and its start defaulted to the window's edge. So the obvious way to keep history longer destroyed it.
Refusing the same name would break renewals, and asking first would not help a script. A pin now only grows: both sets of keys, the earlier start and the later expiry.
A pin has one start, so keys that have no history from then are refused. Programs that moved a pin forward must add a new one and release the old.

## Who can use up the pins

With 1,000 slow scans open, or one tenant's 1,000 pins, the first step of a recovery was refused, even to root. A reserve for administrators would not help a support user, and a cap for each user fails with enough users and breaks those who have many pins.
So scans, previews and named pins are counted apart, and past the limit each user may still have 20 of each kind. The count is taken from the node's copy of the policy, so a burst can pass the limit for about a second.
