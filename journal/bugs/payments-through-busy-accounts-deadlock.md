# Payments through several busy accounts fell to 80 a second

**Found by** an independent model's test of transactions and reads.

**How it showed.** 512 callers each added to a customer and to three of eight busy accounts, in four ranges. They made 70 to 93 payments a second, and one in seven timed out.

**Cause.** Only one busy key can be a group's home, and the others are locked. Groups sent all their prepares at once, took each other's keys, and each circle
lasted the 50 ms after which the younger gives way. Every combination of keys also had a queue of its own, so the groups had one or two members.

**Fix.** A group asks the ranges with contended keys one at a time, from the highest down, since the home is the lowest. It holds nothing during the first, so it can wait
there in order of age. Members with several contended keys share a queue, whose group waits for the keys of its oldest member and takes along whoever else is free.
They mix only while those keys keep changing hands, so that a stuck key does not hold up strangers.

These are 256 callers in the simulator, with a millisecond for each hop and sync.

| | Payments a second | Slowest |
|---|---|---|
| Before | | timeouts |
| Ranges in order | 138 | 8.8 s |
| A shared queue alone | | timeouts |
| Both, but the first prepare gives way like the others | 176 | 9.6 s |
| Both, but a member that comes back with less time than the group has starts a new queue | 132 | 8.3 s |
| **Both (kept)** | **404 to 571** | **2.1 s** |
| Both, and mixing whether or not the keys move | 814 | 1.5 s |

The last row would let one caller of a stuck key stall the shared queue at each of its tries.

**Cost.** A group with contended keys in several ranges takes a round of replication for each. A member that joined a shared queue just as a key
became stuck can wait out that try, 3 s at most. Members share a queue only if they have the same ranges, so busy keys spread over very many ranges gain only the order.

**Test.** `TestPaymentsThroughSeveralBusyAccounts`, in the simulator.
