# A pin's owner could extend it over keys whose right had been revoked

**Found by** reading. It cost space, and no data or answer, since each read checks its own rights.

**Cause.** The front door checks the `history` right over the spans that a request names. Adding a pin of the same name gives all its spans the later expiry, and those that it had already were not checked again. So an owner who kept the right over any key could keep the rest held.

A pin also holds keys that its owner never had a right over: those that every repair leaves, the outlines of listed rewinds, and the gaps of a widened pin. The record did not say which those were.

| Option | Outcome |
|---|---|
| Demand the right over all of the pin | No widened pin could be renewed by its owner. |
| Drop the revoked keys from the pin | A pin never comes to hold less, and an undo may rely on it. |
| Store a hash of the owner's rights, and be strict once it differs | A new grant would end the renewals of a widened pin. |
| **Store the grants that met the pin** | Chosen. That is one short span as a rule. An extension is refused if one of them is gone. |

**Left.** A pin from before cluster version 6, or from a recovered meta range, can be extended once more, and then has its grants.
The grants may take no more room than the pin's spans, or 1 KiB, so a widened pin over hundreds of grants records only some.

**Test.** `TestPinIsNotExtendedOverARevokedRight`.
