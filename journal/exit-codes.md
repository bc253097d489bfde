# What a command says about a change

**The problem.** `ebb put k v >/dev/full` wrote, failed to print, and exited with 1, which the manual says means that nothing was
written. A script then writes again, and with adds that is no longer harmless. A closed pipe was worse: SIGPIPE ended the process
wherever it stood, in the middle of an import too. `users token` put a token in force and lost it.

| Option | Why not |
|---|---|
| A new exit code for "done, but the output was lost" | Every script that retries on anything but 0 would still write twice. |
| Exit with 7 | The outcome is not unknown, and 7 sends a person to find out. |
| Mark whole commands as writers | `settings`, `txn` and `rewind --dry-run` write only sometimes. |
| **A command calls `done` once its change is made** | Chosen. From then on any failure is printed, and the exit code is 0. |

Two failures after a change must not be 0, because the caller acts on what is missing: part of an import or of a list of splits, and a
transaction whose reads could not be fetched, where no row reads as "absent". They exit with 7, the one code that promises nothing.
A bad row in a pipe stays 2, as released. SIGPIPE is now caught, and a command that only reads returns the 141 that a shell saw before.

**Tokens.** Printing a lost token to standard error would put secrets in logs. The token is made by the command, so it is printed, flushed and
synced first, and put in force afterwards. If that fails, the message says that the printed token is not in force.

**`export -o /dev/stdout`.** Following the link led to the file behind the descriptor, which was then replaced. Opening it again with
`O_APPEND` is not enough: on Linux that is a new place in the file, and the shell's next write lands on top of the export. So a descriptor of our own is duplicated.

## Fallbacks that were silent

**A repeated flag** kept its last value. Wrapping each flag's value would break pflag's help and completion, which look at the values' types. Instead
the arguments are parsed a second time with a function that only records, so every command is covered, later ones too.

**`TZ=EST5`** is UTC to Go, as is a mistyped zone. Package `time` can read POSIX rules, but only as the last line of a zone file, so `when` builds a file
with nothing else. A TZ that still cannot be read refuses only a time without a zone. Refusing every command would have stopped nodes from starting.

**Cut-off UTF-16.** `x/text` has no strict decoder: it writes U+FFFD. Refusing every U+FFFD would refuse an honest file that has one, so a wrapper
counts those that come out against those that the bytes spell.

**A new cluster claimed a day of history.** We first refused such reads in the replicas, which would have covered every protocol. 22 of 30 seeds then failed
with "refused in the window", and the checker was right: "no keys" is the true answer, and every time in the window is promised to be readable. The
mistake is a person's, who has the wrong time or the wrong cluster. So the policy says when the cluster began, and the commands and the console refuse to show
keys as of an earlier time. Changes *since* such a time are all that there have been, and get a note. The time is that of a record which every cluster already had.

A program gets "no keys", through the Go client and etcd alike. One that always reads a minute back would otherwise fail on every new cluster, as in its own
tests, and etcd's clients take "compacted" for lost history. A program that may meet a rebuilt cluster should set `Options.Cluster`, or compare with `Policy.Began`.

**A time of day that had not quite come** was yesterday's. A script that passed `date +%T` to a command was sent back a day, with every clock right to some
milliseconds, and the default retention just reaches that far. A fast watch or a minute rounded up does the same. Up to five minutes ahead is now refused.

**One mistyped name among several** passed, since the rest matched. So did a mistyped `--leave`, which rewinds the counter. Refusing would stop a script that names
all of a deploy's tags, some of which wrote nothing, so each is named in a warning. Without a preview the search runs after the commit, for up to 2 s, and so delays no repair.

**An import that was tried twice** had two tags. The second try built on the first, so taking back the first did nothing, and taking back the second
brought the first's rows back. Printing "add `--tag` when you try again" relies on being read, and `--tag-prefix import:` takes other people's imports. The
tag is now a checksum of the first 32 MiB of rows, which a pipe has too. The rewind is printed before the first write, since a killed process has no last word.

**Files of keys.** We fed `--keys-from`, `--spans-from`, `txn` and `import` some 270 variants of their samples, as spreadsheets and editors save them. The one silent misreading was a
list with lone carriage returns, taken for one key. It is now refused. Values keep odd spaces on purpose.
