# What timekeepers and the new features cost ordinary requests

Release 0.4.0 changed the request path in several places without meaning to change its speed: the table of request kinds,
idempotency receipts, the checks of an epoch, a wait before a transaction's prepares, and the split of `store` and
`replica`. The wait was the suspect, since it adds a round trip to every transaction across ranges.

Release 0.3.0 and `ecbc1723` ran in turn on an idle machine of 32 AMD EPYC cores, as three nodes of two cores:

```sh
go run -C bench . -systems ebb -runs 1 -scale 0.3 -step 2s -hold 3s lone-mix shared single lone-transfers
```

| Measure | 0.3.0, three runs | `ecbc1723`, three runs |
|---|---|---|
| Plain mix at 12,000 a second: CPU, µs an operation | 116, 129, 109 | 128, 128, 117 |
| Five shared clients: thousands a second | 166, 186, 195 | 143, 188, 198 |
| One write at a time: p50, ms | 1.24, 1.22, 1.09 | 1.70, 1.23, 1.10 |
| Lone transfers: p50, ms | 3.06, 3.07, 2.90 | 4.70, 3.28, 2.98 |
| Lone transfers: p99, ms | 5.8, 6.1, 5.4 | 15.9, 6.0, 5.5 |
| Lone transfers: CPU, µs each | 2,732, 2,817, 2,660 | 2,899, 2,793, 2,674 |

In the new build's first run the processors waited for their host for 11% of the CPU time used, against about 1% or less in the others.
In the other two pairs a transfer's p50 is 0.1 to 0.2 ms longer, which is about one round trip on loopback. The rest is within
the spread of the runs.

These runs are short, and do not tell the changes apart. Three nodes order writes by their echoes, so this says nothing
of rounds, which [timekeepers](timekeepers.md) measures on 60 processes. On a real network the transfer's wait will be longer.
