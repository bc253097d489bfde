# A repeated `init` fails, unless it is given `--if-needed`

Container platforms run `init` as a job at every deploy, and retry a job that fails. On a running cluster `init` changed nothing, but exited with 1.

| Option | Verdict |
|---|---|
| `ebb init \|\| true` in the job | It also hides a founder that is down. |
| Always exit with 0 | Release 0.3.0 documents the failure. `ebb init && ebb import first.csv` would begin to overwrite live data. |
| Exit with 0 if the settings match | The same, and the job would fail again once an operator changed the retention. |
| **A flag** | Chosen. |

Two runs that clash and leave no cluster get the same error code as a repeat. So the flag succeeds only once the cluster has listed its nodes.
It is refused beside `--restore`, where success with nothing restored would be a wrong answer.

The flag at first also started a cluster on whatever empty nodes it found. [That was a bug](bugs/repeated-init-started-a-second-cluster.md).
