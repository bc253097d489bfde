# A confirmed rewind of a long list can discard more than its bound (open)

**Found by** an independent model's test of the clients, with 120,000 listed keys.

**Cause.** The writes since the preview are counted before each attempt, and again inside the fence. For a list the second count is left out, since its fence covers the keys in between too. Writes after the first count began are not seen. An undo brings them back.

**Options, none of them built.** Counting the whole fence would refuse, or starve, any list with busy neighbours. Counting the listed keys inside the fence would hold traffic for as long as reading millions of keys takes.
Each range has its part of the list staged, and could count its own recent writes to those keys. That needs a new query.

**Test.** `TestLastWritesToListedKeysPassThePreviewsBound` is expected to fail.
