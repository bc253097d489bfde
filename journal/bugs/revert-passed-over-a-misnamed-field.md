# A revert passed over a misnamed field

**Found by** three independent tests: of public files, of a billing service and of the console.

**How it showed.** `--field tax --field value.total` reverted the tax, left the total wrong, and said that it was done. In the console, one misnamed field gave "there is nothing to change" with no hint.

**Cause.** Only the command looked, and only for a preview in which nothing at all had matched.

**Fix.** The node that plans a revert first previews each named field by itself, and stops at the first write that it concerns. A name that concerns none refuses the preview, or fails the job before it stages anything. So it holds for every client, with or without a preview.

The first version also refused an unmatched `--additive` when no `--field` was given. The simulator showed what that would break: a program names its additive fields in every revert, whether or not the damage touched them. Such a name chooses nothing, and a misspelt one leaves conflicts that are listed.

A bit for each name in the ranges' answers would have saved those reads, but needs a new cluster version. Looking from the client would have taken the `history` right.

**Cost.** One more request to each node for each name, and up to a further pass over the chosen keys for a field that few writes changed. On a busy machine, three previews of 300,000 rows took 0.8 to 1.1 s, against 0.8 to 0.9 before. With a second field that only the last row had changed, they took 1.6 to 1.8 s, against 0.7 to 0.8. At 100 rows no difference showed.

**Tests.** `TestRevertStopsAtAFieldThatMatchesNothing`.
