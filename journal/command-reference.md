# Generating the command reference

`docs/commands.md` began with a table of commands that was written separately from their help. Its test asked only that each command's name appear somewhere, so flags drifted: `init --if-needed` and `--single-node` were missing.

`docs/command-reference.md` is now written by a test in `internal/cli`, which otherwise fails if the page and the help differ.

- Cobra's own Markdown generator was passed over. It writes a file for each command, and repeats the shared flags in every one.
- The help stays in code blocks. It is laid out for a terminal, and text such as `DIR/n<i>` would vanish as Markdown.
- The page is a file of its own. At about 1,600 lines it would have buried the prose, and a merge conflict in a wholly generated file is settled by generating it again.
- `commands.md` keeps its tables of spans and rewind choices, because they state rules that the one-line help does not.

`test/docs` follows every relative link and anchor in the manual, with a real Markdown parser so that code blocks yield neither links nor headings. Its first run found none broken.
