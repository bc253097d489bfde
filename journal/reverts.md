# Noticing a revert with memory

**Problem.** A leads. Take a snapshot of C's machine, pause B, write, pause A, revert C and resume B. C has an old disk, but its process never
restarted, so it votes at once and the write is lost. `test/hypervisor` does this in QEMU, and the first release lost the write in both of two runs.

No rule can catch every revert. If B's machine was frozen for as long as C lost, B and C see only that A has died.

**Evidence.** On any of these the node draws a new boot id and goes through [the restart rule](restart-rule.md), without tokens or trust.

| Evidence | Catches | Misses |
|---|---|---|
| A neighbour echoes a turn that the node has not reached | Any revert after which that neighbour had heard from it | A neighbour that was paused, as B is above |
| A neighbour's monotonic clock is further on than it can be | That case | A neighbour that has restarted, or lost as much time; a hypervisor that corrects the guest's clock |
| The generation id changes | A snapshot started in a new QEMU | `loadvm` in the same one, which keeps the id |

Linux 6.1 shows the id's change only as a line in the kernel's log, so that is what the node reads. It takes `CAP_SYSLOG`, which the shipped unit gives without the call that clears the log.
Having systemd open the file would need no capability, but only from version 253.

A heartbeat that echoes one of ours bounds the neighbour's clock from above, whatever the delays. So there is no false alarm from a slow network,
and a property test says so. The bound loosens by 6% of the time since, for drift. A loss counts from 600 ms. With less, every live migration would
make a node rejoin; with more, nothing is gained, since its leases have gone. A pause cannot be told from a revert, so a long one beside a dead node needs trust.

I rejected cluster time as evidence. It would cover restarted neighbours, but an operator's step would make every node rejoin at once.

**The sender does not know yet.** A reverted leader may append other entries at indexes that it has already used, in the same term, before any packet
reaches it. A follower that lacks the originals would take them, and two logs would differ where Raft says they cannot. To that follower the packets look
late by the time lost. So it passes over the appends and closed times in a packet that is 600 ms later than the sender's others, until the sender has echoed
something newer. Dropping every late message was simpler, but would starve large entries on slow links.

**Memory holds more than votes.** Unused range ids, the router's request ids and the times that a leader has closed all go back, and are given up.
So do random numbers, so the new boot id has the clock mixed in.

**A reverted leader lives through the same moments twice.** Until its first packet it closed them again, without the writes that it had made then, and a leader that was
cut off kept that answer for good. So a leader now counts a time as closed only up to what its clock read when it sent a packet that a quorum has echoed. A read of a later time waits for an echo,
as a current one does. That costs a round trip for times under about 200 ms old, and nothing after a probe or a release, whose own echo counts.

**What is left.** The cases in the last column, together. And a node that is stopped cleanly before any packet has reached it leaves tokens for its old disk. Naming only a holder that was heard
in the last 600 ms closes that. I tried it, and a node that is cut off while it stops beside a dead one then needs trust, which is the likelier event. Since then the record has the life's last turn, and a holder that has heard a later one does not vouch. That leaves only a holder that was paused meanwhile. [A later change](bugs/revert-goes-unnoticed.md) covers clean restarts.

**In the simulator** a process cannot be copied. The original is frozen and set aside, the machine restarts from a copy of its disk and works on, and the revert
brings the original back. That is a real history, but it has no process with two futures under one boot id. Unit tests and QEMU cover those.

## The finer rules, at `8fa4fda2`

A machine that goes back to a snapshot with its memory has an old disk and has not restarted. Its node begins a new life, as after a crash, on any of these signs:

- A neighbour has heard later packets from it than it remembers sending.
- Its monotonic clock has lost over about 0.7 s against a neighbour's. A pause of the machine does that too.
- It has lost over about 2.5 s against a timekeeper's. The node compares when a neighbour falls silent or cluster time leaps, in case its other neighbours have lost as much.
- Across a clean restart, its wall clock and a holder's monotonic clock have come over 2 s apart. Either machine may have been reverted, so the tokens are given up. After a crash of the process, the monotonic clocks are compared in the same way.
- The hypervisor has changed the machine's generation id. Linux shows that only in its log, so the node needs to be able to read `/dev/kmsg`, as under the shipped unit.

A rewind's coordinator sends exceptions to the ranges in rounds, and counts each round in the job's record. So a coordinator that has been reverted cannot commit with exceptions that it has forgotten sending.
