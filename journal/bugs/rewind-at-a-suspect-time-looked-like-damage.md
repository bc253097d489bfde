# A rewind at a suspect time looked like damage

Seed 1 of the simulator found it, once a change to the engine's batches had shifted its schedule. A node stopped with "the index of changes is malformed", on sound files.

A plan's census reads the writes of some transactions from the index, and also those of any writer at a suspect timestamp. Every timestamp after the suspects were listed is one.
So a rewind that committed then had its versions read as writes. They have no facts, which the reader took for damage. If another change's facts followed in the chunk, those could be read in their place.

The pass now skips a rewind's versions at any time, as the walk by keys always did. `TestRewindsVersionAtASuspectTimeIsNoWrite` fails without that.

I first blamed the index's tail, which keeps the facts of a version with several links where a stored chunk drops them. No such version ever reaches the tail.
