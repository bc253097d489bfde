# The command line in an incident

The person typing is tired and the command changes millions of keys. These choices follow from that.

**An empty argument never widens anything.** `--prefix "$P"`, `--only-tag "$TAG"` and `--as-of "$T"` with an unset
variable would mean every key, a plain rewind and the present. All are errors, as is a file that names no keys.

**Ages count from the cluster's clock,** because `-5m` on a laptop that is two minutes fast would rewind to inside the
damage. The clock comes from any one node. Asking for `now` would need every range's leader, and so fail during an outage.

**Local times are resolved by hand.** `time.Date` picks one of a repeated hour's two instants, and shifts a skipped
time, without saying so. Package `when` tries the offsets of a day before and a day after, and refuses unless exactly one fits.

**One way to show bytes, and it reads back.** Plain text stays plain and anything else is Go-quoted, on a terminal or
not, since a pipe often ends at one. The first column of each listing is therefore a valid line for `--keys-from`: a
list of conflicts needs no format of its own. Arguments are literal unless `--quoted` is given, because `"paid"` with its quotes is a common JSON value.

**A rewind is counted twice.** Writes go on while the prompt waits, so the preview is stale by the time of the commit.
Asking again whenever the counts differ would never end under live traffic. The command instead counts what the rewind
really discarded, afterwards. If that count fails the exit code is still 0, because the rewind stands.

**Ctrl-C stops the waiting, not the job.** A dropped connection must not abort a repair, and a cancel can lose the race with the
commit anyway. The exit code is 7, outcome unknown, and the message has the commands to follow and to cancel.

**Transactions are words, not flags.** `--put K=V` cannot express a key with `=` in it, and flags lose their order
around `else`. `put K V` has neither problem, and the same parser reads standard input.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

A flag that takes one value is refused if it is given two. An empty value is refused too, except for `--join`, `--zone`, `--reason` and a drill's `--prefix`.

Ebb refuses what looks like a slip in copying. That includes a bound that starts with a stray quotation mark or bracket, has a space at either end, or has an invisible character.
If you mean such a bound, put it in double quotes and add `--quoted`. In a file, `range a..b,` and `range a..b # note` are refused too, since it is unclear where the key ends. Put that end in double quotes.

- `14:01`, `14:01:30.5`: The most recent one. One that is up to five minutes ahead is refused.

Commands show the instant they understood. A read as of T includes the writes at T. A local time that a
daylight-saving change repeats or skips is refused, with both choices. So is reading keys as of a time before the cluster existed.

| Command | Members |
|---|---|
| `put`, `del`, `now` | `at` |
| `add` | `at`, `value` |
| `txn` | `succeeded`, `at`, `reads`, and `sums` with the `key` and `value` of each add |
| `get`, `scan` | `key`, `value`, `at` (when that version was written), `tag` if it has one |
| `--count`, `--sum`, `--min`, `--max`, `--group-by` | For each group: `group`, `count`, `at`, `unjudged`, and whichever of `sum`, `min` and `max` were asked for, as strings |
| `history` | `key`, and a version: `exists`, `value`, `at`, and if it has them `tag`, `user`, `transaction` and an add's `amount`, as a string |
| `diff`, `--changes`, `--conflicts` | `key`, `change`, the versions `before` and `after`; `--changes` adds `discarded`, newest first, and `omitted`: how many more a key has past 4 MiB, which `history` lists; `--conflicts` adds `holds`, the version in force, and `repaired`, what taking back the rest would give |
| `diff --summary` | `from`, `to`, `changed`, `created`, `deleted`, `tags`, `samples` |
| `activity` | `from`, `to`, `bucket_us`, and `tags`, each with `tag`, `total`, `first_write`, `last_write`, `writes`, `users`, and `earlier`: its writes before the chart, if they could be counted in 2 s |
| `rewinds` | `id`, `to`, `at` once committed, `phase`, `user`, `reason`, `requested`, `spans`, `leave`, `only_tags`, `only_tag` if that is the whole filter, `tag_prefixes`, `untagged`, `only_users`, `until`, `dependents`, `undoes`, `attempts`, `setbacks`; `transactions_undone`, `_kept`, `_discarded`, `_cut` and `_unchecked`; `holding`, `negative`, `adds_only` |
| `transactions`, `--transactions`, `--taken-back` | `id`, `fate`, `at`, `tag`, `user`, and `writes`, each with `op`, `key` or `span`, `value`, `amount`, `in_force`, and `cause`: the write that decided the fate. `elsewhere` counts its other keys, or `unlisted` if they may be left keys whose history has gone. |
| `rewind`, `undo` | The same, with `restored`, `deleted`, `revived`, `unchanged`, `conflicts`, `discarded`, `tags`, `warnings`, `undo` |
| `restore` | As for `fix` |
| `import` | `count`, `tag`, `before`, `at`, `rewind` |
| `init` | `nodes`, and `already_initialized` if `--if-needed` found a cluster; `--restore` adds `at`, `from`, `users_at` and `bytes` |
| `timekeepers`, and that member of `status` | `epoch`, `nodes`, `dated` |

The writes before `else` may name each key only once, and so may those after it. There is one exception: `del-prefix cart/ put cart/1 new` empties a span and then puts a key in it.
A `put` before such a delete, or an `add` to one of its keys, is refused with exit code 2.
