# The speed targets that we miss

The figures are in `docs/performance.md`. Profiles were taken on a busy machine, so only their proportions count.

## p99 through the incident

It is about twice the calm's, against a target of 1.5. `background-work.md` has the traces, the designs tried and what is left.

## Was etcd treated fairly?

Our first runs had etcd at 3,700 to 9,800 operations a second. Three clusters were sharing one disk. Alone it reached 14,000 to 18,000, so every row that compares the two runs one cluster at a time.
Sending everything to its leader was cheaper for each operation but peaked lower (8,000 and 12,000), so the load goes to all three members.
