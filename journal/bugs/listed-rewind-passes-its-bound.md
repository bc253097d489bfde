# A confirmed rewind of a long list could discard more than its bound

**Found by** an independent model's test of the clients, with 120,000 listed keys.

**Cause.** The writes since the preview are counted before each attempt, and again inside the fence. For a list the second count was left out, since its fence covers the keys in between too. Writes after the first count began were not seen.

**Fix.** Each range already has its part of the list staged. The count now names the attempt, and the range goes through the keys that have changed and counts the staged ones.
It is repeated until a round is quick, and then once more inside the fence. Pieces may expire under a count, but that attempt then takes no fence, and the next counts afresh.

| Option | Why not |
|---|---|
| Count the whole fence | It would refuse, or starve, any list with busy neighbours. |
| Send the listed keys again inside the fence | It would hold traffic for as long as reading millions of keys takes. |

**Tests.** `TestLastWritesToListedKeysCountAgainstThePreview`. `TestAConfirmedRewindOfAListCountsOnlyItsKeys` shows that the keys in between do not count.

**Cost.** Such a rewind reads once more inside its fence. Its count follows the keys written since the preview, listed or not, and no longer the length of the list. The query has two new fields, from cluster version 3.
