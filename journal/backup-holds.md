# Holds on backups

**The problem.** `--keep` [deleted a chain that was being restored](bugs/expiry-deleted-a-chain-being-restored.md). More readers of backups are planned (a restore that runs on the nodes, `history` past the window), and a second deleter (the purge of erased bytes). So the fix had to be one rule for all of them. [The purge](backup-purge.md) turned out to delete nothing, and needs no hold.

## Where a hold is kept

These were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Expiry looks at the records of unfinished restores | It covers one reader. The record is written only after the preview and the first page, and no other reader has one. |
| A file in the destination | It would also cover another cluster's readers. But it cannot be written to a full destination, which is just when expiry runs, nor with read-only credentials. It is safe only if a listing shows a file that another machine has just written, and NFS lists from a cache. Two clusters' clocks would have to agree on its end. |
| The sweep asks for the holds just before it deletes | The catalog has dropped the chain by then, so a resumed restore would not find it. A full destination also deletes data before it writes the catalog. |
| **A record in the meta range, and another of what has expired** | Chosen. One transaction on each side puts a reader and an expiry in order. |

## What it names

A moment, and not a chain: a reader that meets damage goes on in a later chain, and a reader of history needs all the chains from some time on. Expiry already cuts at a time, so a hold only lowers that.
It names no URL either, since a link can give one folder two. The price is room at the cluster's other destinations.

## How long it lasts

The first idea was a hold for each reader, which the client takes and releases. Clients of 0.5.0 would take none, and a script that bisects with previews would leave one for each.
So the node takes it as it serves a read, and all reads of ten minutes share one record. At most about seven exist, and a page usually writes nothing. It lasts an hour, which covers the wait at a prompt.

Work that has changed data takes a hold of its own name, for a week from its last step. That is longer than it can be resumed, since the new restore that then replaces it needs the same chain.
`ebb backup release` is there because a week's chains can fill a destination.

`ebb backup verify` takes none. It changes nothing, it already tells an expired chain from a damaged one, and a run every hour would hold every chain for good.

## Left open

- Another cluster's restore holds nothing. A whole restore then fails and leaves its nodes empty, and one in parts can stop half way.
- A recovery of the meta range can lose a hold. Expiry then waits for an operator anyway, and a reader takes its hold again with its next request.
- A read through a second URL that begins between an expiry's record and its catalog is not refused.
- The records need no cluster version, since a node of 0.5.0 never reads them. While one coordinates a backup, it ignores the holds.
