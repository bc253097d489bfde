# The console carried choices unseen into the next plan, and after Back named one key over another's value

**Found by** an independent model's test of the console.

**How it showed.** After taking one transaction back, a click on the tag in the timeline previewed 3 of 61 transactions, with "Take both
back": the old end and the old choice had come along. After Back, a key's page had one key in its field, over the value and the rewind link of another.

**Cause.** Every parameter of a plan was carried through every tab, though the timeline has fields for only some. Browsers fill a form in
again after Back with what was last typed, and only the plan's form was guarded against that.

**Fix.** A plan's end and its choice for dependents stay with the plan. The timeline shows every other part that it passes on, and picking a tag
drops a tag prefix, which would have widened it. Each form that describes its page has `autocomplete="off"`, and is reset when it comes out of
the page cache. It is not reset on an ordinary load, which would wipe what was typed while a slow page arrived. A key's value has the key in its heading.

**Tests.** "carries no choice into the next plan unseen" and "names the key and the prefix that it shows after Back", in `test/console/truth.test.js`.
