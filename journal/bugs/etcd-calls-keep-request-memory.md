# Cancelled and stalled etcd calls kept the node's memory for requests

**Found by** an independent model's test of the clients.

**How it showed.** About one cancelled read in 2,000 left its answer counted, until large reads were refused to everyone. A client whose link died in mid-upload blocked others' large puts for 90 s.

**Cause.** An answer counted until gRPC gave its buffer back. If the stream's reset reaches gRPC's writer first, it drops the buffer without doing so.
And the sweep that ends stalled uploads saw only Ebb's own protocol.

**Fix.** A call is served as a stream, so the handler sees whether it had been reset by the time that the answer was queued, and then releases it. The call's context alone cannot tell,
since it also ends when all went well, and a cleanup by the collector can take minutes on an idle node.
Uploads that stall, and answers that are not taken while memory is short, are judged by the same rules as in Ebb's protocol.

**Test.** `TestAnAnswerThatAResetOvertookHoldsNoMemory` and `TestARequestThatStopsArrivingLosesItsMemory`.
