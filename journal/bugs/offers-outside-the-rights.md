# Commands that were offered to a user with some rights were refused

**Found by** an independent model's test of the clients.

**How it showed.** Root repaired with `--leave counter/`. Support, with no right over counters, was offered a follow-up without that flag, which was refused, and its list of rewinds had no word of left keys.
Support's renewal of its own pin of 2,002 listed keys was denied.

**Cause.** When hidden left keys got a mark of their own, the offers and lists still looked only at the old one. A renewal sends the pin's spans back, and those of a long list are widened past the owner's rights.

**Fix.** No plan is made from a record that hides part of its own, and the lists say that keys were left. An owner sees a pin as far as the rights go, as others do, so a renewal names only those spans, and the pin keeps the rest.
Widening at the widest gaps was the other way. It makes straddling rarer, and cannot rule it out, since rights need not follow the gaps.

**Left alone.** The offer to leave every key that is not pinned takes `history` over those keys, since the preview lists writes to them. The command cannot know its user's rights, so the offer and the guide now name the right.

**Tests.** `TestNoOfferDropsHiddenLeftKeys` and `TestAWidenedPinIsRenewedWithinTheRights`.
