"""An address says nothing of the cluster behind it, so a client first settles which one it uses."""

from collections.abc import Sequence
from threading import Thread

from ._error import EbbError, unanswered
from ._node import Node


def choose_cluster(nodes: Sequence[Node]) -> str:
    """Return the only cluster that the endpoints name, or "" if they name none, as before release 0.5.0."""
    hosts: dict[str, list[str]] = {}

    def ask(node: Node) -> None:
        if (cluster := node.probe()) is not None:
            hosts.setdefault(cluster, []).append(node.host)

    asking = []
    for node in nodes:
        # Threads only let the waits for silent nodes overlap. None can start at exit, or at a process's limit.
        thread = Thread(target=ask, args=[node], daemon=True)
        try:
            thread.start()
            asking.append(thread)
        except RuntimeError:
            ask(node)
    for thread in asking:
        thread.join()
    if not hosts:
        raise unanswered(f"{nodes[0].host}: {nodes[0].trouble}", may_have_arrived=False)
    hosts.pop("", None)
    if len(hosts) > 1:
        sides = "; ".join(f"cluster {cluster} has {' and '.join(hosts[cluster])}" for cluster in hosts)
        message = f"the endpoints belong to different clusters ({sides}); give only those of one, or its id"
        raise EbbError({"code": "invalid", "outcome": "not_applied", "message": message})
    return next(iter(hosts), "")
