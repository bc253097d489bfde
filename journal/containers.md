# Deployment files that could not be run

Ebb needed an image, Kubernetes files and a dashboard, and no Docker, Kubernetes or Grafana was at hand to run them.
Such files usually fail by a misspelt field, a flag that has changed, or a start-up order that deadlocks. Those can be found without the real programs.

## How they are tested

`test/deploy` decodes the files strictly into Kubernetes' own Go types. It then runs each container's arguments as a local process, changing only paths and addresses.
A path outside every volume, or a name that the services would not provide, fails the test. The types are heavy, so the test is a module of its own. It takes about 17 s.

Five mistakes were put into the files in turn, and each failed the test: no `--if-needed`, no `--zone`, no `--run-dir`, a `--run-dir` that is the volume itself, and a misspelt field.

Two more checks were made once, and are not tests:

- Nodes ran under the manifest's form of names, from a private hosts file. `init` began while the service's name listed one node, and waited for all three.
  All then restarted at new addresses, beside a fourth that was empty. `ebb status --check` passed 6 s later, and the fourth joined.
- A real Prometheus scraped those nodes, and every panel's queries returned at least one series.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whom does the job ask? | Three pods by name, while the nodes' `--join` is the service. | The service alone lists only scheduled pods, so `init` could found a cluster of one. The names alone would miss a cluster on later pods if the first three had new disks. |
| How does a change roll out? | `OnDelete`, with a loop over `ebb status --check`. | The first draft had a rolling update with `minReadySeconds: 60`, since `/readyz` passes before a node has caught up. Kubernetes' tracker has several reports that the delay is ignored under the `Parallel` policy, which Ebb needs to start at all. A fixed delay was a guess in any case. |
| Should `ebb status --check` be the readiness probe? | No. | One dead node would make every pod unready, and each would need an administrator's token. |
| Where is the run record? | In a folder that the node makes inside a memory `emptyDir`. | The volume itself is writable by all, which a node refuses. |
| Where does the zone come from? | The pod's own label, which Kubernetes copies from the machine since 1.35. | An init container needs the right to read nodes and a second image. A StatefulSet for each zone triples the file. |
| Where do backups go? | To an S3 root named in a secret. | A shared volume claim keeps every pod pending where the default storage class cannot share one. |

## Still open

The disruption budget goes by readiness, so an automatic drain of several machines can stop a second node before the first has caught up. That stalls ranges and loses nothing.
A probe that means "this node has caught up" would close the gap, and allow rolling updates.

## What is tested

| File | Tested | Not tested |
|---|---|---|
| `Dockerfile` | Its build commands, given only the files that it copies, make a program that needs no libraries. | Building or running the image. |
| `nodes.yaml`, `init.yaml` | Every field exists in Kubernetes' own types. Local processes with the same arguments answer the probes, form a cluster, pass a repeated `init`, and survive a crash beside a dead node. | Scheduling, cluster DNS, real volumes and their permissions, memory limits, evictions, and the `kubectl` commands on this page. |
| `dashboard.json` | Running nodes report every metric in it, and `promtool` accepts every query. | Importing or viewing it in Grafana. |
