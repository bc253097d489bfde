# What etcd's clients are told of versions and counts

This replaces what [etcd-protocol.md](etcd-protocol.md) says of `version`, `create_revision`, `count` and guarding a resend.

## Versions

Ebb keeps neither a key's creation nor a count of its writes, and answered 0 for both. A client compares with what it read, and 0 means "absent". So a swap failed on an untouched key, and revived a deleted one.

| Option | Outcome |
|---|---|
| Store both | Every blind put would have to read its key first. |
| Answer the `mod_revision` for both | Clients take a `create_revision` equal to it for a creation. One that adds 1 to a version after its own write compares with a number that looks valid, and gets a wrong answer. |
| Answer constants, and refuse every compare with them | Safe, but a swap on `version` is the commonest kind in some clients. |
| **`version` is the `mod_revision` times 1,000, and `create_revision` is 1** | Chosen. A version that was read compares rightly. One that was counted is not a multiple of 1,000, or is too small, and is refused. |

## Counts

A limited range's `count` was the limit plus one, and clients use it as a total. It is now exact, by counting the rest of the range on the nodes, at the same timestamp.
Paging through n keys then cost n²/limit, as it does in etcd, which holds far fewer keys. That is how our own docs said to read a large range, so we had made those programs slow.
A count as of a revision never changes. So a node now remembers what lay beyond each client's last page, and counts only the keys passed since, which also works when pages go to each node in turn.
A million keys in pages of 1,000 through three nodes took 93 s, and now take 4.8 s (one run each on a busy machine; `TestPagingCountsEveryPage` with `-paged-keys`).

A read of the present has no such shortcut, so the metadata `ebb-skip-count` turns the count off. It is not the default, because a wrong total is silent and a slow page is not.

## Resends

We advised a compare against the npm client's resends. With resets, a loop that followed this advice applied 5 of 648 writes twice: the resend failed its compare, and the loop took that for a lost race.
A key for each operation was exact, and is now the advice. `TestIdempotencyKeyAppliesAWriteOnce` runs it through connections that keep breaking.
