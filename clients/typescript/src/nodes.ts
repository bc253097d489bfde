// Single requests to a cluster's nodes.
import http from "node:http";
import https from "node:https";
import { chooseCluster, type Probe } from "./cluster.js";
import { EbbError, unanswered } from "./error.js";
import { type Leader, Routes } from "./routes.js";
import type { Schemas } from "./types.js";

export interface Connection {
  /** The URLs of some nodes, such as "https://10.0.0.1:7100". Calls take them in turn. */
  endpoints: string[];
  /** The user's token. It is sent only over https. */
  token?: string;
  /** The cluster's ca.crt. */
  ca?: string | Buffer;
  /** The id of the only cluster to use. Without it, endpoints in different clusters are an error. */
  cluster?: string;
  /** Unless this is false, gets and transactions go straight to their keys' leaders where those can be reached. */
  direct?: boolean;
}

export interface Request {
  method: "GET" | "POST" | "DELETE";
  path: string;
  body?: string;
  idempotencyKey?: string;
  /** What the copies of a change to the cluster's records have in common. */
  call?: string;
  /** The most that a node may spend on one try. Without this, it works for as long as the client waits. */
  timeoutMs?: number;
  /** Asks who leads its keys. */
  routed?: boolean;
  /** The node to send it to, in place of the next endpoint. */
  leader?: Leader<Node>;
  /** Replaces JSON.parse. */
  parse?: (line: string) => unknown;
}

/** A node that has been silent for so long is asked whether it is alive, and must then say so within PROBE_MS. */
const SILENCE_MS = 1000;
const PROBE_MS = 2000;
/** A firewall may have forgotten a connection that has been idle for longer. */
const FRESH_MS = 1000;
/** How long a node that has failed gets requests only if all the others have too. */
const SHUN_MS = 2000;
/** A node adds this to a request's timeout for each byte of its body, and its answer then has SLACK_MS to arrive. */
const EXTRA_MS_PER_BYTE = 2000 / (1 << 20);
const SLACK_MS = 1000;
/** A node reads 64 KiB of a request's URL and headers. */
const LONGEST_PATH = 60 << 10;
/** With these statuses, a server or a proxy refuses a request that it will not read. */
const TOO_LARGE: unknown[] = [413, 414, 431];
const ANY_TIMESTAMP = 1_700_000_000_000_000n;
/** Every node's certificate has this name, though it may lack the address that the node advertises. */
const NODE_NAME = "node.ebb.internal";

export interface Node {
  url: URL;
  agent: http.Agent;
  shunnedUntil: number;
  probe?: Probe;
}

export class Nodes {
  readonly #nodes: Node[];
  readonly routes: Routes<Node>;
  /** When each connection was last used. */
  readonly #used = new WeakMap<object, number>();
  #turn = Math.floor(Math.random() * 1000);
  /** The latest cluster time that any node has given. It dates writes, so that one which is held up on its way is refused. */
  #seen = 1n;
  #closed = false;
  /** Every request names it, and the nodes of any other refuse. If it is "", the first answer to name one sets it. */
  #cluster?: string;

  constructor(private readonly connection: Connection) {
    this.#nodes = connection.endpoints.map((endpoint) => {
      const secure = endpoint.startsWith("https://");
      if (!secure && !endpoint.startsWith("http://")) throw new TypeError(`${endpoint} lacks https:// or http://`);
      if (!secure && connection.token) throw new TypeError("a token is sent only over https");
      return this.#node(new URL(endpoint));
    });
    if (this.#nodes.length === 0) throw new TypeError("there are no endpoints");
    if (connection.cluster === "") throw new TypeError("the cluster's id is empty");
    this.#cluster = connection.cluster ?? (this.#nodes.length === 1 ? "" : undefined);
    this.routes = new Routes(
      this.#nodes.map((node) => [node.url.host, node]),
      {
        open: (address) => this.#node(new URL(`${this.#nodes[0]?.url.protocol}//${address}`), NODE_NAME),
        close: (node) => node.agent.destroy(),
        reaches: async (node) => !this.#closed && !!this.#cluster && (await this.#probe(node)) === this.#cluster,
      },
    );
  }

  #node(url: URL, servername?: string): Node {
    const options = { keepAlive: true, ca: this.connection.ca, ...(servername && { servername }) };
    const agent = new (url.protocol === "https:" ? https : http).Agent(options);
    agent.on("free", (socket) => this.#used.set(socket, performance.now()));
    return { url, agent, shunnedUntil: 0 };
  }

  #all(): Node[] {
    return [...this.#nodes, ...this.routes.nodes()];
  }

  /** A time that has passed in the cluster. */
  get seen(): bigint {
    return this.#seen;
  }

  close(): void {
    this.#closed = true;
    for (const node of this.#all()) node.agent.destroy();
  }

  /** Asks a node for its time. Unlike "now", that needs no quorum of the timekeepers. */
  async time(leftMs: number): Promise<bigint> {
    await this.ask({ method: "GET", path: `/v1/timestamp?of=${ANY_TIMESTAMP}` }, leftMs);
    return this.#seen;
  }

  /** Sends a request once, and returns the one object that answers it. The call has `leftMs` to go. */
  async ask<Answer>(request: Request, leftMs: number): Promise<Answer> {
    let answer: Answer | undefined;
    for await (const lines of this.stream<Answer>(request, leftMs)) answer ??= lines[0];
    if (answer === undefined) throw unanswered("the answer is empty", true);
    return answer;
  }

  /** Sends a request once, and yields the lines of its answer until it ends, or is silent for `leftMs`. */
  async *stream<Line>(request: Request, leftMs: number): AsyncGenerator<Line[]> {
    if (this.#cluster === undefined && !this.#closed) {
      const chosen = await chooseCluster(this.#nodes.map((node) => [node.url.host, this.#probe(node)]));
      this.#cluster ||= chosen;
    }
    if (this.#closed) throw new EbbError({ code: "invalid", outcome: "not_applied", message: "the client is closed" });
    if (request.path.length > LONGEST_PATH) {
      throw tooLarge(`a query may have ${LONGEST_PATH >> 10} KiB; name fewer keys in each call`);
    }
    const timeoutMs = Math.min(leftMs, request.timeoutMs ?? leftMs);
    const patienceMs = timeoutMs + EXTRA_MS_PER_BYTE * Buffer.byteLength(request.body ?? "") + SLACK_MS;
    const node = request.leader?.node ?? this.#next();
    // A dead connection looks like a slow answer, so a try that leaves no time for another must not risk one.
    if (patienceMs >= leftMs) this.#freshen(node);
    const outgoing = this.#open(node, request.method, request.path, this.#headers(request, timeoutMs));
    let [connected, waiting, silentMs] = [false, true, 0];
    outgoing.once("socket", (socket) => {
      connected = !socket.connecting;
      if (!connected)
        socket.once(node.url.protocol === "https:" ? "secureConnect" : "connect", () => {
          connected = true;
        });
    });
    // Neither a paused node nor a firewall closes a connection. Silence is counted in ticks, so a busy event loop adds none.
    const watch = setInterval(async () => {
      if (!waiting) return;
      silentMs += SILENCE_MS;
      const before = silentMs;
      if (silentMs >= patienceMs) {
        outgoing.destroy(new Error("no answer in time"));
        this.#dropIdle();
      } else if (silentMs > 0 && typeof (await this.#probe(node)) !== "string" && waiting && silentMs >= before) {
        outgoing.destroy(new Error("it has stopped answering"));
      }
    }, SILENCE_MS);
    try {
      const response = await responseTo(outgoing.end(request.body));
      this.#cluster ||= clusterOf(response);
      const time = BigInt(String(response.headers["ebb-time"] ?? 0));
      if (time > this.#seen) this.#seen = time;
      if (response.headers["ebb-route"]) this.routes.learn(String(response.headers["ebb-route"]));
      if (time === 0n && TOO_LARGE.includes(response.statusCode)) {
        outgoing.destroy();
        throw tooLarge(`a proxy has refused the request as too large, with status ${response.statusCode}`);
      }
      let rest = "";
      for await (const piece of response.setEncoding("utf8") as AsyncIterable<string>) {
        waiting = false;
        const lines = piece.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop() ?? "";
        const parsed: unknown[] = lines.map((line) => (request.parse ?? JSON.parse)(line));
        const failure = (parsed[0] as Partial<Schemas["Failure"]> | undefined)?.error;
        if (response.statusCode === 200) yield parsed as Line[];
        else if (failure?.outcome) throw new EbbError(failure);
        [waiting, silentMs] = [true, -SILENCE_MS]; // the tick in progress was not silent
      }
      if (response.statusCode !== 200 || rest) throw new Error(`status ${response.statusCode}, and no answer of Ebb's`);
    } catch (error) {
      if (error instanceof EbbError) throw error;
      node.shunnedUntil = performance.now() + SHUN_MS;
      throw unanswered(`${node.url.host}: ${error}`, connected);
    } finally {
      waiting = false;
      clearInterval(watch);
    }
  }

  /** A firewall that has forgotten one connection has probably forgotten the others too. */
  #dropIdle(): void {
    for (const socket of this.#all().flatMap((node) => Object.values(node.agent.freeSockets).flat())) socket?.destroy();
  }

  /** Has a node's next request take a connection that is new, or has only just worked. The agent takes the latest. */
  #freshen(node: Node): void {
    const idle = Object.values(node.agent.freeSockets).flatMap((sockets) => sockets ?? []);
    const latest = idle.filter((socket) => !socket.destroyed).at(-1);
    if (!latest || performance.now() - (this.#used.get(latest) ?? 0) <= FRESH_MS) return;
    for (const socket of idle) socket.destroy();
  }

  #next(): Node {
    const good = this.#nodes.filter((node) => node.shunnedUntil < performance.now());
    const choice = good.length > 0 ? good : this.#nodes;
    return choice[this.#turn++ % choice.length] as Node;
  }

  #headers({ body, idempotencyKey, call, timeoutMs, routed }: Request, tryMs: number): http.OutgoingHttpHeaders {
    const headers: http.OutgoingHttpHeaders = { "ebb-sent": `${this.#seen}` };
    if (this.connection.token) headers.authorization = `Bearer ${this.connection.token.trim()}`;
    if (this.#cluster) headers["ebb-cluster"] = this.#cluster;
    if (routed && this.connection.direct !== false) headers["ebb-routes"] = "1";
    if (call !== undefined) headers["ebb-call"] = call;
    if (body !== undefined) headers["content-type"] = "application/json";
    if (idempotencyKey !== undefined) headers["idempotency-key"] = idempotencyKey;
    if (timeoutMs !== undefined) headers["ebb-timeout-ms"] = Math.max(1, Math.ceil(tryMs));
    return headers;
  }

  #open({ url, agent }: Node, method: string, path: string, headers: http.OutgoingHttpHeaders): http.ClientRequest {
    return (url.protocol === "https:" ? https : http).request(url, { method, path, headers, agent });
  }

  /** All the requests that wait for a node share one probe. */
  #probe(node: Node): Probe {
    node.probe ??= (async () => {
      const outgoing = this.#open(node, "GET", "/healthz", {});
      const limit = setTimeout(() => outgoing.destroy(new Error("no answer")), PROBE_MS);
      try {
        const response = (await responseTo(outgoing.end())).resume();
        // A proxy answers for a node that is down.
        return Number(response.statusCode) < 500 ? clusterOf(response) : new Error(`status ${response.statusCode}`);
      } catch (error) {
        return error as Error;
      } finally {
        clearTimeout(limit);
        setTimeout(() => {
          node.probe = undefined;
        }, SILENCE_MS / 2).unref();
      }
    })();
    return node.probe;
  }
}

function clusterOf(response: http.IncomingMessage): string {
  return String(response.headers["ebb-cluster"] ?? "");
}

function tooLarge(message: string): EbbError {
  return new EbbError({ code: "limit", outcome: "not_applied", message });
}

function responseTo(outgoing: http.ClientRequest): Promise<http.IncomingMessage> {
  return new Promise((resolve, reject) => outgoing.on("response", resolve).on("error", reject));
}
