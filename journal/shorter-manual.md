# A manual of half the length

## The problem

Beside the generated reference, the manual had 75,000 words by `wc -w`, and the aim was 40,000. A user who read the manual of 0.5.0 listed ten sentences that could not be understood. Another reader found five places where pages disagreed.

Both had one cause. Nearly every fixed bug had added a sentence about its corner case to a user's page, and often to a second page too. To keep a page short, the sentence was squeezed, with words that only the code's authors knew:
"A later put builds on it only in a key that it deleted, since taking it back changes no other."

## The options

| Option | Judgement |
|---|---|
| Say the same in fewer words | That is how the ten sentences came about. |
| Merge pages | It saves only introductions, and breaks the links in the changelog and in comments. |
| Move the corner cases to an appendix | The manual would be as long as before. |
| Leave out what a reader does not need, or finds elsewhere | Chosen. |

Only the last was tried.

## The pages for users and programmers

A passage went if one of these held:

- The command's help, a Go doc comment or the OpenAPI document says it. That covered the tables of flags, of Go calls and of HTTP operations.
- Ebb explains the case when it happens, as it does for a malformed file or a refused rewind.
- It tells how a thing works, and not how to use it.

Limits that a user can plan for are now in one table, in [Limits](../docs/limits.md#sizes). Other rules that stood nowhere else are under "Finer rules", at the end of the journal's entry for their decision.

| Page | Words before | After |
|---|---|---|
| commands | 3,906 | 1,494 |
| promises | 3,351 | 2,902 |
| http | 3,079 | 1,361 |
| queries | 2,640 | 1,008 |
| client | 2,360 | 639 |
| etcd | 1,718 | 735 |
| feed | 1,525 | 663 |
| recovery | 1,434 | 1,437 |
| erasure | 1,425 | 677 |
| clients | 1,328 | 675 |
| glossary | 1,186 | 713 |
| fix | 1,013 | 811 |
| console | 896 | 336 |
| audit | 887 | 396 |
| files | 860 | 350 |
| checks | 815 | 502 |
| limits | 726 | 732 |
| tutorial | 649 | 649 |
| live-restore | 461 | 338 |
| All | 30,259 | 16,418 |

Some pages did not halve.

- **The promises** lost under a fifth, where a third was planned. Nearly every sentence is a promise or an exception to one. Their tables had cells of over 100 words, and became paragraphs and lists.
- **The guide to incidents and the tutorial** were left alone. Tests run their commands, and a reader [had repaired three incidents](repairing-from-the-guide.md) from the guide.
- **Limits** kept its length, because it took over the other pages' tables.

Three explanations became longer, because they now begin with an example: what "builds on" means, damage that spread, and when an undo brings a transaction back.

Comparing the pages with the Go doc comments showed one that was wrong. `Options.Endpoints` said that a client follows the majority of its endpoints, though it refuses to choose between two clusters.

## The pages for operators

The test for a guide was whether an operator would act differently for having read a sentence. Every step stayed, and so did every warning against losing data. What Ebb does by itself, and the timers by which it does so, mostly went.

| Page | Words before | After |
|---|---|---|
| architecture | 5,920 | 2,697 |
| operations | 5,168 | 2,250 |
| storage | 5,106 | 1,719 |
| performance | 4,367 | 1,735 |
| testing | 3,522 | 1,077 |
| backup | 2,496 | 1,145 |
| drill | 2,200 | 643 |
| lost-ranges | 2,149 | 1,010 |
| time | 1,619 | 626 |
| tour | 1,545 | 733 |
| security | 1,388 | 746 |
| scale | 1,379 | 767 |
| monitoring | 1,303 | 724 |
| upgrading | 1,138 | 608 |
| containers | 749 | 438 |
| gateway | 495 | 304 |
| maintenance | 389 | 244 |
| All | 40,933 | 17,466 |

- **Architecture and Storage** had become a list of every rule and optimisation. They now give the design, with an example for each protocol. The rules are under "The finer rules" in the entries for their decisions, as they stood at `8fa4fda2`.
- **The disk format** was written down twice, and the manual's copy had drifted. It lacked a version's flag 2048, the region `07` and two kinds of record, and said that the file `vouched` is saved every 2 s, where the code has 1 s. Storage now names the comment that defines each format.
- **The table of alerts** repeated the table of status problems for over half of its rows. It now has only the other alerts.
- **The list of metrics** stayed, since a test holds it to what nodes report, and it is the only index of them away from a running node.
- **A restore's aftermath** was a table of what is restored, with the operator's duties scattered through its cells. That held one of the ten sentences. The duties are now six steps.
- **The table of timekeepers** had a column for how many must return, which a reader took for the rule after a full stop. It moved to [epochs](epochs.md), and the page gives the one rule: all nodes, or trust.

### The figures

`git blame` from release 0.5.0 showed that only about a third of the rows in Performance had been measured since. The rest were of that release or of builds before it, beside release 0.3.0 and beside targets that a reader had no use for.
[The whole record](figures-and-targets.md) is now in the journal. Dropping the old rows would have dropped the comparison with etcd and some of the worst figures too, so those were taken again at `0b92a386`.
They are three runs on an idle machine. The sums have two, since the first run was cut off after 50 s, probably while it built the program.

| | Release 0.5.0, on another day | `0b92a386` | etcd, then and now |
|---|---|---|---|
| CPU for a lone read, µs | 52 | 63 | 309 and 314 |
| CPU for the plain mix, µs | 107 | 112 | 354 and 350 |
| Thousands a second from five shared clients | 220 | 195 | 42 and 39 |
| CPU for a saturated transfer, µs | 167 | 203 | |

The two builds did not run in turn, so this shows no regression by itself. But etcd's cost for a read stayed level while Ebb's rose by a fifth, and the floor's by a tenth. That has not been traced.
