# Gets in memory that is used again, and code in huge pages

The reuse has since been [measured closely, and deleted](one-turn.md#each-change-alone).

## The problem

At the customer's rate a node wakes on a beat, runs a little of much code, and sleeps. Whatever it touches is cold. A get of one cached key made eight allocations of about 1,500 bytes in all, beside its value.
In a profile of gets alone, the allocator took 8%, mostly to clear lines that were in no cache. Writing the answer to its socket took 31%.

A prototype sent such gets from socket to socket without messages, and saved 3 to 8% of the billing mix. But it was a second read path, with no rights, fair queues, limits, metrics or TLS.

## What was built

There is still one path, which enters at `Node.Handle`. Two of its objects are used again, where one owner can be named for each.

| Object | Given back by | Only if |
|---|---|---|
| The store's request, with its callback | The store, after the answer | It is a plain get that has never waited in its range's queue |
| The response, with its version and value | The connection, once it is encoded. The simulator's network does the same. | It has one version, from the cache. A marker in the list's spare capacity says so, and a second version or a clip removes it. |

A node with 1 GiB or more also has the kernel map its code and constants in huge pages as it starts. They stay the file's pages, so nothing is copied, and processes share them. They are all resident, about 55 MB, in the part of `--memory` that the heap leaves.

## Figures

The builds are switches in "Trial: gets in fresh memory, and the heap in huge pages from the start" (`055e4f08`), and each row adds to the one above. They ran in turn, three times on a machine of their own and four times on a crowded one.

```sh
go run -C bench . -systems ebb -runs 1 -scale 0.1 -step 2s 3x2/billing/steady
```

| Build | Billing, µs an operation | On the crowded machine, at half the scale | Allocations | Those of gets alone, with packets |
|---|---|---|---|---|
| `8a50ef5f` | 139, 128, 111 | | 18.2 | |
| Fresh memory | 129, 99, 114 | 144, 133, 128, 136 | 17.1 | 9.3 |
| **Used again** | 132, 100, 118 | 122, 137, 129, 130 | 13.9 | 5.3 |
| **Code in huge pages** | 115, 104, 118 | 126, 131, 122, 116 | | |
| The heap too, which does not ship | 115, 112, 105 | 116, 123, 118, 112 | | |

**Only the counts are firm. Neither change has shown a gain in CPU beyond the noise.** Over all seven turns, using memory again was cheaper in two, and huge pages for the code in four. The profile allows the first about 2% of this mix, which runs of two seconds cannot see. Longer ones should decide whether either stays.

## Not built

| Option | Why not |
|---|---|
| Use the decoded request and its key again too | That is the rest: four allocations, of about 550 bytes. Logins, queues, relays and the filling of the cache can all hold a request past its answer. One mistake would serve another caller's key, and the simulator does not run a connection's decoding loop. |
| Encode the answer in the replica | Every layer above adds a field to it, so each would need a second form. |
| The heap in huge pages, touched at the start | It seems to gain a few per cent, but only in a node that is busy from its start. Go gives idle memory back, and the next touch then [stalls for milliseconds](stalls.md). [Merging pages later](cheaper-transactions.md#huge-pages-lost) stalls too. Keeping them means turning off the collector's pacing, so that every idle node holds all of its `--memory`. That is reasoned from the runtime's design, and was not tried. |

## Wrong guesses

- I expected the code's pages to need a copy into anonymous memory, as the prototype made. One `MADV_COLLAPSE` on the file's mapping does it, on the kernel tried (7.3). One that cannot refuses, and nothing changes.
