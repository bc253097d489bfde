# Which promises had been weakened, and what became of each

**Problem.** An independent review of 0.4.0 listed 20 promises that had been narrowed rather than kept, and 24 caveats in the manual that amounted to a loss, a wrong answer, a leak or a contradiction. Many overlap, so they are grouped here by subject.

**Method.** Each was held against today's manual, the bug's file and its test. The verdicts of the last table come from reading, and not from new runs.

## Fixed

| The manual had said | Now |
|---|---|
| A recovery may cancel an acknowledged rewind, or apply a filtered one in part. | [It does neither](bugs/recovery-cancelled-an-acknowledged-rewind.md), and has [the exceptions](bugs/recovered-rewind-lacked-exceptions.md). |
| After a recovery a removed user may work again, and a backup's URL be forgotten. | [Users](bugs/recovery-revived-a-removed-user.md) and [erasures](bugs/recovery-forgot-a-backup-url.md) wait for the operator. |
| A write whose receipt was lost applies again. | [It does not](bugs/lost-receipt-lets-a-write-apply-twice.md). |
| Diffs and rewinds across a gap go by the surviving writes. | [Those that depend on it are refused](bugs/rewind-into-a-gap.md). |
| A client that reaches two clusters picks one. | [It refuses](bugs/client-chose-between-two-clusters.md). |
| Nodes that were given up must never start again. | [They wait](bugs/given-up-nodes-started-by-themselves.md). |
| `init --if-needed` is both safe to repeat and only for a new cluster. | [It is safe](bugs/repeated-init-started-a-second-cluster.md). |
| With three timekeepers, a death and a restart stop all writes. | [They do not](bugs/three-keepers-stopped-by-a-death-and-a-restart.md). |
| A resumed restore or import may succeed with keys missing. | Both check the data: [restore](bugs/resumed-restore-skipped-what-was-taken-back.md), [import](bugs/resumed-import-missed-a-partial-rewind.md). |
| Increments succeed on a chain that has lost a file. | [A full backup is taken](bugs/increments-were-added-to-a-broken-chain.md). |
| A cursor that is given with other spans skips changes. | [It is refused](bugs/feeds-skipped-changes.md). |
| A resent transaction may get `erased` though it applied. | [The error says that it applied](bugs/resend-was-told-not-applied.md). |
| An empty `OnlyTag` rewinds every write. | [It is refused](bugs/empty-choices-chose-everything.md). |
| etcd's ranges leave out erased keys with only a trailer. | [They do not](bugs/etcd-ranges-left-out-erased-keys-in-silence.md). |
| Rows that an expression cannot judge are left out, with exit code 0. | [The command fails](bugs/unjudged-rows-passed-for-success.md). |
| The known issues are the only exceptions, though that page lacked most. There are no quotas, though users have limits. | Both pages are rewritten. |

## Narrowed or left, and now among the [known issues](../docs/known-issues.md)

- [Counters that nobody has named](bugs/repair-set-back-unrecognised-counters.md).
- [A revert with memory](bugs/revert-goes-unnoticed.md), [a plain `init` on new disks](bugs/repeated-init-started-a-second-cluster.md), and [nodes that were given up and run on](bugs/stray-node-gives-erased-history.md).
- [A write that a proxy holds](bugs/http-write-lands-after-repair.md), and [a share that was never mounted](bugs/first-backup-claimed-a-bare-mount-point.md).
- [Erased bytes in earlier backups](bugs/restores-and-erasures-were-oversold.md).
- What remains of pinned undos, full disks, memory, congestion, lines in a pipe and entries of the audit log.

## No bug

| Caveat | Why it stands |
|---|---|
| `--accept-old-history` can revive keys or cut a transaction. | Releases 0.1.0 and 0.2.0 did not store what the repair needs. The default refuses, and the flag is the user's consent to a stated risk. |
| Writes need a quorum of the timekeepers, and restarted nodes refuse more than they did. | Each is a refusal where Ebb cannot know, and [replaced a wrong answer](strict-tests.md#the-product-gave-up-an-answer-in-order-to-be-safe). |
| Erased keys are excepted from the promises about reads, rewinds, feeds and restores. | That is what an erasure is for. Each answer names what it leaves out. |
| Two old disks of three, or a mistaken `nodes trust`, lose writes. | With three copies, a write may be on only those two. `trust` is the operator's word, in a case where Ebb has refused. |
| etcd's npm client resends by itself, so a write can apply twice. | The protocol has no id for a request, so a resend has the same bytes as a second, intended write. etcd itself applies both. [The manual](../docs/etcd.md#applying-a-write-once) shows how to add an id. |
| A write that a live restore overwrote cannot be resent with its key, and the printed rewind may take back only part of a restore. | [Both alternatives lose good data](bugs/restores-and-erasures-were-oversold.md). |
| `--yes` and `--no-preview` leave a rewind without a default bound. | The bound holds a rewind to the preview that the user saw. With these flags the user has chosen to see none, and may still give a bound. |
| A named feed repeats a second after its consumer crashes, and `--by-key` divides transactions. | The promise is "once" after a cursor. Ebb cannot know what a dead consumer had done, and repeating is the side that loses nothing. A consumer that stores the cursor with its work sees no repeat. Dividing by key is what that flag asks for. |
| Counts and entries for `backup run` may take an hour to reach a backup. | The cluster's own log has them at once, and neither records a change to data. |
| Copies of a backup's folder still restore erased keys. | Ebb does not know of them. |
| Any user can learn the keys at which ranges split, and a node on loopback trusts local programs. | Clients need the bounds in order to send a call to its range. A node without certificates has no users to tell apart, and takes no other address without `--insecure`. |
| 40 TB, a rewind of 2 TB and 1.25 million operations a second have not been run or held. | They are targets, and the manual claims none of them. |

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- **A read just outside the window** is not refused at once. The node first waits up to about two seconds to hear whether a new pin holds it.

- **A node that is cut off from the meta range** does not hear of pins. It reports a read outside the window as unavailable instead of too old.
  It also goes on answering, rightly, under a pin that has been released, until that pin expires. If it cannot reach a range's majority either, it stops giving that range's past after 5 s, since it could miss an erasure. It stops at once if it reaches no range's majority.
  If it has started since it was cut off, it answers no read of a range's past until it has caught up with that range's leader or has been trusted. Until it also knows the time, it answers only those that a pin holds.

- **The meta range briefly has four replicas** as a cluster grows to five nodes or shrinks from five, since it goes between three and five one replica at a time. It stays at three while five would give one zone a majority. In the moment that it has four, losing a zone that holds two of them stops it until one is back.
