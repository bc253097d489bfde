# After an outage, the network stayed full and no range had a leader

**Found by** [runs on 300 nodes](../three-hundred-nodes.md), and shown on six by an independent test of overload. A minute after an outage of 8 s every call still failed, at a load that took a third of the network's room.

**Cause.** Several loops each kept heartbeats late. Clients whose calls all waited sent pings, new connections, probes and lookups. Thousands of replicas repeated their votes on the connections that carry the heartbeats. Nodes tested all their links with long messages, and surveyed each other for routes. We had taken it for the clients' loop alone.

**Fix.** [Each of those is rationed](../quiet-clients-and-elections.md) while there is a queue, and [a silent connection is kept](../fewer-packets-in-a-queue.md). Those entries have the failed attempts and the costs. No format or protocol changes.
On the six nodes, calls succeed again 8 s after the outage, and the last that fails begins after about 7 s. They are slow until second 16.

**Since then.** [Credits](../credits.md) later made `TestFleetRecoversFromCongestion` pass, and the two tests at nine tenths of the network's room.

**Tests.** `TestQuietClientSendsLittleIntoAFullNetwork`, `TestASilentConnectionIsUsedAgainOnceItAnswers`, `TestAFullNetworkIsNotFilledWithTestsOfLinks`, `TestLookupsDoNotKeepLargeSurveysRunning`, and those in `consensus/queue_test.go`.
