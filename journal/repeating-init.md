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

## The finer rules, at `8fa4fda2`

`ebb init` returns when every range has a leader. The cluster's first nodes, its **founders**, are those in `--endpoints` and those in the `--join` of the node that gets the request. Here that makes three. All must be up and empty.

If the command loses touch with the node that it asked, it asks that one again until `--timeout`, a minute by default. If it ends without success, run it again with the same split keys.
On a running cluster it fails and changes nothing. If several runs with the same founders overlap, one starts the cluster, and the others may fail in that way.

The name must also list nodes that are not ready or not running. `ebb init` asks each node whether it belongs to a cluster already, and it can ask only those that it is told of. If the name leads to fewer than three, it needs their number as `--nodes`.
A node starts and answers `/healthz` even before the name resolves, but it passes `/readyz` only after `ebb init`.

If the name has both IPv4 and IPv6 addresses, each address must have a node that answers there, or belong to the machine of a node that answers at another.

A load balancer's address works in `--join` and for clients. `ebb init` cannot list the nodes behind one, so it refuses to go on unless it is also given the founders' own addresses.
