# The fuzz test of chains forgot a piece's extent

**Found by** running each of the 18 fuzz tests for three minutes.

**How it showed.** `FuzzUnpack` failed at once: a page that had been unpacked and packed again was malformed.

**Cause.** The test, and not the store. [Pieces of span deletes](undo-overlooks-a-span-delete-elsewhere.md) added an extent to a packed chain, and the test left it out when it packed the page again. CI runs only the seeds, and none had a piece.

**Fix.** The test packs the extent, compares it like the rest, and has a piece among its seeds.

`FuzzAwaitCall` also ended with "context deadline exceeded" as its three minutes ran out, after 1.7 million inputs. It named no input, which points to the fuzzer's own deadline. Three more minutes found nothing.
