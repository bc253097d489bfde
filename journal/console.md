# The console

**The node renders the pages.** The other design was a JSON API and an application in the browser; it was not built. It
would have needed a second copy, in JavaScript, of how times are read and shown and how bytes are quoted, and
`JSON.parse` rounds the large numbers that a field diff exists to show. With `html/template`, packages `when`, `text` and `view`
serve the commands and the pages alike, and every state is an address. The script only saves round trips, and makes no markup, so the
policy can require Trusted Types.

**Slow pages come in sections, over one response.** Totals read every change: 2 to 3 s for 3 million keys on a busy machine, against 0.15 s
for a page of keys. After 150 ms the node sends what it has, with a line that a style rule hides once anything follows it. The cost is
that an error after that moment arrives under status 200.

**It keeps no state.** A preview is not held open between its page and the confirmation, so at first it pinned nothing then, and a time near the window's edge could expire
while someone read the page. It now leaves a pin for 15 minutes, named by a hash of the user and the plan, so that any node can renew it or drop it. The form
carries the plan with its exact timestamp, and a nonce that becomes the rewind's token. Paging needed `Start` and `PlanChanges` in the client, since
a preview could otherwise list its keys only after counting them all again.

**Other sites.** Go's `CrossOriginProtection` stops their forms: with it removed, the browser test fails. Their GETs cannot be read,
but can be timed, so any that is not a link to a page is refused as well, `same-site` included, which is what another port on localhost is. The server checked `Host` only on
loopback. The console checks it on every node without logins, since a browser inside a network reaches `--insecure` nodes too.

## What measuring and looking changed

- The timeline took 3.6 to 8.2 s over 16 million writes, and 2.0 to 2.7 s when given its length. It counted an hour, found most of it blank and counted again. Counting once in finer
  buckets would have burdened large clusters, whose hour is never blank. An empty interval took `ebb activity` 0.18 s, because blocks know their times, so the chart now looks for single writes until it
  finds none earlier. Run in turn on the same data, `ebb activity` went from 6.9-7.1 s to 3.7-3.8 s.
- At first every request took one of the node's 8 turns, so eight counts would have blocked the cancel button. Now only sections that read data take one. With 24 results of 3 million keys
  asked for at once, 8 took 17.5 s, 16 were refused in 2.5 s, and a progress request meanwhile took 1.4 ms.
- Diff markers read as signs: a total going from 200 to 20000 showed as "− 200 → + 20000". They are gone.
- A rewind's writes all fall in one column, which flattened every other line. Rewinds no longer set the scale.
- A preview's samples are cut to 1 KiB, so a document that differs after that would show no difference. The five shown are read again whole.
- The drill's binary values filled six lines each. They get 24 bytes, where text gets 160.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- A node works on 8 pages at once, and turns others away after 2 s. Starting, following and cancelling a rewind do not wait for them.

- Values nested more than 32 deep, or with a name twice, are compared as bytes.

- A file of transactions may have up to 64 MiB, which is about 2 million ids. Each user may upload one at a time.

| To | You need, over the keys |
|---|---|
| See a key's current value, or the first page of current data (later pages are read as of the first) | `read` |
| See the past, the timeline, changes, transactions, previews and results | `history` |
| Start, cancel or undo a repair; add or release a freeze | `rewind`, and `history` for a preview. Computing fields needs `write` too. |
| Declare a check | `history`, and `rewind` if it freezes |
| See health, or declare counters | `admin` over all keys |

```sh
cd test/console && npm ci && npm run check    # needs Go, Node.js 20, and Chromium in PATH or $CHROMIUM
```

It type-checks the script, then drives Chromium through whole recoveries on real nodes. With `SCREENSHOTS=DIR` it saves a picture of each page.
