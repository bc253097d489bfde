# Idle etcd clients took a node past its memory

**Found by** following up a note on [parked connections](idle-etcd-clients-reconnect-for-ever.md).

**How it showed.** 7,000 clients each made one put and stayed connected. A node of 256 MiB passed that at about 4,000, and peaked at 388 MiB. 5,000 that only read, over TLS, took it to 265.

**Cause.** The note blamed the clients that are past the room for parking, but those have not logged in, and are bounded. The ones that had were limited only by the descriptors. gRPC keeps about 45 KiB for each.

**Fix.** A node takes eight for each MiB of `--memory`, closes further connections, and says so in its log. It then peaked at 169 MiB.

**Cost.** A node of 256 MiB takes 2,048 etcd clients, where it took 7,680. From 960 MiB nothing changes.

**Test.** `TestIdleClientsStayWithinTheMemoryLimit`, in `test/etcd`.
