# A Go client that had named no key failed once its gateway died

**Found by** an independent test of the clients.

**How it showed.** A client's only call had been `Now`. Its gateway was killed, and all its later calls failed.

**Cause.** A client learns the nodes' addresses when it looks a key up, and this one never had.

**Fix.** If a gateway answers a client that knows no node, the client asks for the nodes before the call returns.

**Cost.** One round trip in such a client's first call.

**Test.** `TestClientThatHasNamedNoKeyOutlivesItsGateway`.

**What the first fix missed.** It looked only at successes. An independent test found that a client whose one answer was "not found" still died with its gateway. A refusal now counts too, as `TestClientThatHasOnlyBeenRefusedOutlivesItsGateway` shows.
