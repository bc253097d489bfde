# A pin's owner can extend it over keys whose right has been revoked (open)

**Found by** reading. It has not been tried.

**Cause.** The front door checks the `history` right over the spans that a request names. Adding a pin of the same name gives all its spans the later expiry, and those that it had already are not checked again. So an owner who keeps the right over any key can keep the rest held.

**Why it is open.** It costs space, and no data or answer. Each read checks its own rights, an erasure does not wait for pins, the extension is in the audit log, and an administrator can release the pin. A check must tell the spans that the owner asked for from those that Ebb adds for repairs, which need no right, and a pin does not record that.
