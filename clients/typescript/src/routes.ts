// Which node leads which keys, as far as the nodes have said. Any node answers any call, so this only saves a hop.
import type { Bytes, Txn } from "./types.js";

/** A connection costs as much as a dozen hops. So a leader gets calls only while it is wanted OFTEN times in a period. */
const OFTEN = 12;
const PERIOD_MS = 30_000;
/** The times between two probes of a leader that cannot be reached. */
const SHORTEST_PAUSE_MS = 2000;
const LONGEST_PAUSE_MS = 300_000;
/** The most leaders beside the endpoints, so that their connections fit a process's descriptors, and the most routes. */
const MOST_LEADERS = 32;
const MOST_ROUTES = 10_000;

/** Returns the bytes of a key in a request, or undefined if it is not one. */
export function keyIn(member: Bytes | undefined): Buffer | undefined {
  if (typeof member === "string") return Buffer.from(member);
  return typeof member?.base64 === "string" ? Buffer.from(member.base64, "base64") : undefined;
}

/** Returns the key whose leader runs a transaction, if that is simply the first that it writes. */
export function firstKey(txn: Txn): Buffer | undefined {
  const write = txn.then?.[0];
  return keyIn(write?.put ?? write?.add ?? write?.delete);
}

/** What routes need of the connections to nodes. */
export interface Network<Node> {
  open(address: string): Node;
  close(node: Node): void;
  /** Resolves to whether the node answers, as one of the client's cluster. */
  reaches(node: Node): Promise<boolean>;
}

/** A node that has been named as one. No call waits to find out whether it can be reached. */
export class Leader<Node> {
  periodEnds = performance.now() + PERIOD_MS;
  #reached = false;
  #nextProbe = 0;
  #pauseMs = SHORTEST_PAUSE_MS;
  #wanted = 0;
  #wantedBefore = 0;

  constructor(readonly node: Node) {}

  /** Reports whether a call should go straight to it. */
  want(network: Network<Node>): boolean {
    const now = performance.now();
    if (now > this.periodEnds) {
      this.#wantedBefore = now < this.periodEnds + PERIOD_MS ? this.#wanted : 0;
      [this.#wanted, this.periodEnds] = [0, now + PERIOD_MS];
    }
    if (++this.#wanted + this.#wantedBefore < OFTEN) {
      this.#reached = false;
    } else if (!this.#reached && now >= this.#nextProbe) {
      [this.#nextProbe, this.#pauseMs] = [now + this.#pauseMs, Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS)];
      void network.reaches(this.node).then((reached) => {
        this.#reached = reached;
      });
    }
    return this.#reached;
  }

  note(served: boolean): void {
    if (served) this.#pauseMs = SHORTEST_PAUSE_MS;
    else [this.#reached, this.#nextProbe] = [false, performance.now() + this.#pauseMs];
  }
}

interface Route {
  start: Buffer;
  end: Buffer;
  address: string;
}

export class Routes<Node> {
  readonly #endpoints: Map<string, Leader<Node>>;
  readonly #others = new Map<string, Leader<Node>>();
  /** In key order. */
  #routes: Route[] = [];

  constructor(
    endpoints: [string, Node][],
    private readonly network: Network<Node>,
  ) {
    this.#endpoints = new Map(endpoints.map(([address, node]) => [address, new Leader(node)]));
  }

  /** Returns those that are not endpoints. */
  nodes(): Node[] {
    return [...this.#others.values()].map((leader) => leader.node);
  }

  leader(key: Buffer): Leader<Node> | undefined {
    const route = this.#routes[this.#firstAfter(key)];
    if (!route || route.start.compare(key) > 0) return undefined;
    const leader = this.#endpoints.get(route.address) ?? this.#others.get(route.address);
    return leader?.want(this.network) ? leader : undefined;
  }

  /** Takes the value of the header Ebb-Route. */
  learn(hint: string): void {
    const [address, first, last] = hint.split(",");
    if (!address || first === undefined || last === undefined || !this.#meet(address)) return;
    if (this.#routes.length >= MOST_ROUTES) this.#routes = [];
    const [start, end] = [Buffer.from(first, "base64"), Buffer.from(last, "base64")];
    const from = this.#firstAfter(start);
    let to = from;
    while (to < this.#routes.length && !endsBy(end, (this.#routes[to] as Route).start)) to++;
    this.#routes.splice(from, to - from, { start, end, address });
  }

  /** Returns the place of the first route that does not end by a key. */
  #firstAfter(key: Buffer): number {
    let [low, high] = [0, this.#routes.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (endsBy((this.#routes[middle] as Route).end, key)) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  /** Reports whether there is a leader with an address, or room for it. */
  #meet(address: string): boolean {
    if (this.#endpoints.has(address) || this.#others.has(address)) return true;
    for (const [other, leader] of this.#others) {
      if (leader.periodEnds + PERIOD_MS > performance.now()) continue;
      this.#others.delete(other);
      this.network.close(leader.node);
    }
    if (this.#others.size >= MOST_LEADERS || !URL.canParse(`http://${address}`)) return false;
    this.#others.set(address, new Leader(this.network.open(address)));
    return true;
  }
}

function endsBy(end: Buffer, key: Buffer): boolean {
  return end.length > 0 && end.compare(key) <= 0;
}
