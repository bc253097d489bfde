# A client rested just as its range got a leader

**Found by** `TestKillJustAfterASplit`, after an unrelated change had shifted its schedule. It failed under 7 seeds of 40.

**How it showed.** Writes came back 3.3 to 3.5 s after a restart, where 3 s are allowed. The ranges had had leaders for half a second.

**Cause.** The fix for [full networks](clients-kept-the-network-full.md) has a client rest for 32 times as long as a late refusal of its probe took, up to the age of its search.
But a replica keeps a probe while it stands for election or expects one. One that it kept for 80 ms and then refused passed for a queue in the network, at the very moment when a leader was near.

**Fix.** Such a refusal says that it was kept, and the client then takes its delay for nothing. All 40 seeds pass.
Keeping every such probe for the full 400 ms, which a client already excuses, needs no field. But it would hold a client at one replica while another knows the leader.

**Cost.** One more field in a response. Nodes of release 0.4.0 do not set it.

**Test.** `TestProbeThatAReplicaKeptDoesNotMakeAClientRest`.
