# A new client can take another cluster for its own

**Found by** an independent model's reading of [cut links](../cut-links.md), and then shown in the simulator.

**How it shows.** A client has neither TLS nor `Options.Cluster`. Two of its three endpoints are down and the third has passed to another cluster, where its write lands.

**Why it cannot be closed.** All that the client knows is three addresses. It sees exactly what it would see if the third were the only one of its own that is up, and it must then work.
Refusing when the silent endpoints are not in the answering cluster's registry would catch this run, but also every list with a name, a proxy or a moved node in it. `Options.Cluster` or TLS rules it out.
Demanding that most endpoints answer would stop every new client while two of its three are down, which a large cluster easily survives. A cluster id remembered on the client's disk does nothing for a new machine, and would refuse a cluster that was founded again.

**A related suspicion.** The Go client finds no keys at a time before the cluster began, where the commands refuse. That is true of the cluster that was asked, the released manual promises it, and `Policy.Began` gives the time. I left it.

**Now an assumption.** It takes a network with TLS turned off, and a client that was given nothing but another cluster's address among those that answer. [The promises](../../docs/promises.md#what-they-assume) say so.
`TestClusterIDKeepsANewClientFromAnotherCluster` shows both that the id prevents it, and what happens without.
