// An address says nothing of the cluster behind it, so a client first settles which one it uses.
import { EbbError, unanswered } from "./error.js";

/** What an endpoint says: the id of its cluster, "" if it names none, or why it does not answer. */
export type Probe = Promise<string | Error>;

/** Returns the only cluster that the endpoints name, or "" if they name none, as before release 0.5.0. */
export async function chooseCluster(probes: [host: string, probe: Probe][]): Promise<string> {
  const hosts = new Map<string, string[]>();
  let trouble = "";
  for (const [host, probe] of probes) {
    const cluster = await probe;
    if (typeof cluster === "string") hosts.set(cluster, [...(hosts.get(cluster) ?? []), host]);
    else trouble = `${host}: ${cluster}`;
  }
  if (hosts.size === 0) throw unanswered(trouble, false);
  hosts.delete("");
  if (hosts.size <= 1) return [...hosts.keys()][0] ?? "";
  const sides = [...hosts].map(([cluster, its]) => `cluster ${cluster} has ${its.join(" and ")}`).join("; ");
  const message = `the endpoints belong to different clusters (${sides}); give only those of one, or its id`;
  throw new EbbError({ code: "invalid", outcome: "not_applied", message });
}
