# The hard case: rewinding everything on full, slow disks

## The questions

They were written before any machine was borrowed. The story of `ebb drill --hard` had passed on one machine with 1.7 GB, where the kernel caches every table and the disk has no cap.

1. At a customer's share of a rewind for each node, 12.5 GB, on a disk of 3,000 operations and 125 MiB a second: is every key right as of before, after and undone, with a leader killed inside the fence and another node while it settles?
2. How long do the rewind, its settling and the undo take, beside the disk's limit? What do requests see meanwhile?
3. How long does the customer's own repair take there: 10,000 scattered invoices a node, by tag, from cold, under 4 million later writes a node?
4. Does anything fail that only the size of the whole cluster shows, such as the undo's plan, which one node holds?

Six servers with the same share each can answer the first three, and show how long 72 must be held. So they go first.
