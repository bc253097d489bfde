# A new client can take another cluster for its own (open)

**Found by** an independent model's reading of [cut links](../cut-links.md), and then shown in the simulator.

**How it shows.** A client has neither TLS nor `Options.Cluster`. Two of its three endpoints are down and the third has passed to another cluster, where its write lands.

**Why it cannot be closed.** All that the client knows is three addresses. It sees exactly what it would see if the third were the only one of its own that is up, and it must then work.
Refusing when the silent endpoints are not in the answering cluster's registry would catch this run, but also every list with a name, a proxy or a moved node in it. `Options.Cluster` or TLS rules it out.
Demanding that most endpoints answer would stop every new client while two of its three are down, which a large cluster easily survives. A cluster id remembered on the client's disk does nothing for a new machine, and would refuse a cluster that was founded again.

**Test.** `TestNewClientUsesTheOnlyClusterThatAnswers` is expected to fail.

**A related suspicion.** The Go client finds no keys at a time before the cluster began, where the commands refuse. That is true of the cluster that was asked, the released manual promises it, and `Policy.Began` gives the time. I left it.
