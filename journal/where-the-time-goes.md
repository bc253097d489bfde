# Where the time goes on 300 nodes

## The questions

[The slice of 36 servers](slice-of-thirty-six.md) held its share of the load through the loss of a zone. Two things grow with the cluster and cannot show there, or on one machine:
every round of a repair waits for the slowest of 300 machines, and one meta leader and six timekeepers serve them all.

1. Are 1.25 million operations a second held for three minutes, through gateways and from direct clients, and how does the p99 compare with the bare server's?
2. Beside that load, how long does each phase of repairing three million transactions take on the median machine, and on the last? Are machines then busy, or waiting, and why is the last one last?
3. Does any call fail when a zone is cut off, when every client restarts, or when faults overlap? Do the promises hold meanwhile?
4. How many packets do the median and the busiest node move, and what takes the CPU?
5. How many puts a second can one shared ascending sequence take?

There are 300 servers of four cores in three zones, 200 load machines, and one machine for support. The bare server runs first.
