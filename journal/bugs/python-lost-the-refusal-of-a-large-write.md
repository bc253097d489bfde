# Python lost the refusal of a large write

**Found by** an independent test of the clients.

**How it showed.** With a replaced token, a put of 4 MiB was resent until its timeout, and ended as an unknown outcome with an SSL error. A small one said `unauthenticated` at once.

**Cause.** A node refuses by the headers, and hangs up without reading a large body. `http.client` reads nothing until it has sent all, so the broken connection hid an answer that had arrived.

**Fix.** After a failure to send, the client still reads the answer. If there is none, the outcome is unknown as before.
`Expect: 100-continue` was the other option. It costs every large write a round trip, and a wait wherever a proxy ignores it.

**Left.** It relies on the system keeping what arrived before a reset, as Linux does. It has not been run elsewhere.

**Test.** `test_refusal_is_read_though_a_large_body_could_not_be_sent`.

**Independent test.** Over TLS, directly and through nginx, a first call at exit and a write of 4 MiB both work, and nginx's own 413 is reported as not applied.
With a replaced token, a write of 4 MiB through nginx still ended as an unknown outcome. nginx reads no answer once it has failed to send, and reports 502.

**Second fix.** Before it refuses a token, or says that it is not ready, a node now reads the body, as it already did for one that is too long. It reads no more than a request may have, for at most 10 s, and keeps none of it. `TestRefusalOfATokenWaitsForALargeBody` sends as nginx does.
