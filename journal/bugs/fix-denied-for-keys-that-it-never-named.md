# A fix was denied for rights that it did not need

**Found by** an independent test of rights, on release 0.6.0.

**How it showed.** A draft of one key in each of 250 granted prefixes was denied for a span that it never named. A user with only `rewind` could rewind by tag, but not revert the same writes.

**Cause.** A client gives a draft's fix at most 200 spans around its keys, and rights were checked over those. A revert begins by asking for a timestamp, which took `read`.

**Fix.** Once a draft is stored, the guard tells the client the keys that its user may fix, if those include all of the draft's, or else those that it may preview. The client cuts the spans down to them. `rewind` now allows asking for a timestamp, which shows no data.

**An option that lost.** The client could cut the spans by itself, but over HTTP it sees one piece of a draft at a time, so it cannot tell which of the two sets holds every key.

**Cost.** A draft that reaches past its user's rights is now denied after its upload, and not before.

**Test.** `TestRightsOfFixes`.
