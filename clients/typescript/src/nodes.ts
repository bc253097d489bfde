// Single requests to a cluster's nodes.
import http from "node:http";
import https from "node:https";
import { EbbError, unanswered } from "./error.js";
import type { Schemas } from "./types.js";

export interface Connection {
  /** The URLs of some nodes, such as "https://10.0.0.1:7100". Calls take them in turn. */
  endpoints: string[];
  /** The user's token. It is sent only over https. */
  token?: string;
  /** The cluster's ca.crt. */
  ca?: string | Buffer;
}

export interface Request {
  method: "GET" | "POST" | "DELETE";
  path: string;
  body?: string;
  idempotencyKey?: string;
  /** How long the node may work on it. Without this, it takes as long as it needs. */
  timeoutMs?: number;
}

/** A node that has been silent for so long is asked whether it is alive, and must then say so within PROBE_MS. */
const SILENCE_MS = 1000;
const PROBE_MS = 2000;
/** How long a node that has failed gets requests only if all the others have too. */
const SHUN_MS = 2000;

interface Node {
  url: URL;
  agent: http.Agent;
  shunnedUntil: number;
  probe?: Promise<boolean>;
}

export class Nodes {
  readonly #nodes: Node[];
  #turn = Math.floor(Math.random() * 1000);
  /** The latest cluster time that any node has given. It dates writes, so that one which is held up on its way is refused. */
  #seen = 1n;
  #closed = false;

  constructor(private readonly connection: Connection) {
    this.#nodes = connection.endpoints.map((endpoint) => {
      const secure = endpoint.startsWith("https://");
      if (!secure && !endpoint.startsWith("http://")) throw new TypeError(`${endpoint} lacks https:// or http://`);
      if (!secure && connection.token) throw new TypeError("a token is sent only over https");
      const agent = new (secure ? https : http).Agent({ keepAlive: true, ca: connection.ca });
      return { url: new URL(endpoint), agent, shunnedUntil: 0 };
    });
    if (this.#nodes.length === 0) throw new TypeError("there are no endpoints");
  }

  close(): void {
    this.#closed = true;
    for (const node of this.#nodes) node.agent.destroy();
  }

  /** Sends a request once, and returns the one object that answers it. */
  async ask<Answer>(request: Request): Promise<Answer> {
    let answer: Answer | undefined;
    for await (const lines of this.stream<Answer>(request)) answer ??= lines[0];
    if (answer === undefined) throw unanswered("the answer is empty", true);
    return answer;
  }

  /** Sends a request once, and yields the lines of its answer as they come. */
  async *stream<Line>(request: Request): AsyncGenerator<Line[]> {
    if (this.#closed) throw new EbbError({ code: "invalid", outcome: "not_applied", message: "the client is closed" });
    const node = this.#next();
    const outgoing = this.#open(node, request.method, request.path, this.#headers(request));
    let [connected, heard] = [false, false];
    outgoing.once("socket", (socket) => {
      connected = !socket.connecting;
      if (!connected)
        socket.once(node.url.protocol === "https:" ? "secureConnect" : "connect", () => {
          connected = true;
        });
    });
    // A request may rightly take minutes, so it has no time limit. But a node that is paused or cut off closes no connection.
    const watch = setInterval(async () => {
      if (!heard && !(await this.#alive(node)) && !heard) outgoing.destroy(new Error("it has stopped answering"));
      heard = false;
    }, SILENCE_MS);
    try {
      const response = await responseTo(outgoing.end(request.body));
      const time = BigInt(String(response.headers["ebb-time"] ?? 0));
      if (time > this.#seen) this.#seen = time;
      let rest = "";
      for await (const piece of response.setEncoding("utf8") as AsyncIterable<string>) {
        heard = true;
        const lines = piece.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop() ?? "";
        const parsed: unknown[] = lines.map((line) => JSON.parse(line));
        const failure = (parsed[0] as Partial<Schemas["Failure"]> | undefined)?.error;
        if (response.statusCode === 200) yield parsed as Line[];
        else if (failure?.outcome) throw new EbbError(failure);
      }
      if (response.statusCode !== 200 || rest) throw new Error(`status ${response.statusCode}, and no answer of Ebb's`);
    } catch (error) {
      if (error instanceof EbbError) throw error;
      node.shunnedUntil = performance.now() + SHUN_MS;
      throw unanswered(`${node.url.host}: ${error}`, connected);
    } finally {
      heard = true;
      clearInterval(watch);
    }
  }

  #next(): Node {
    const good = this.#nodes.filter((node) => node.shunnedUntil < performance.now());
    const choice = good.length > 0 ? good : this.#nodes;
    return choice[this.#turn++ % choice.length] as Node;
  }

  #headers({ body, idempotencyKey, timeoutMs }: Request): http.OutgoingHttpHeaders {
    const headers: http.OutgoingHttpHeaders = { "ebb-sent": `${this.#seen}` };
    if (this.connection.token) headers.authorization = `Bearer ${this.connection.token.trim()}`;
    if (body !== undefined) headers["content-type"] = "application/json";
    if (idempotencyKey !== undefined) headers["idempotency-key"] = idempotencyKey;
    if (timeoutMs !== undefined) headers["ebb-timeout-ms"] = Math.max(1, Math.ceil(timeoutMs));
    return headers;
  }

  #open({ url, agent }: Node, method: string, path: string, headers: http.OutgoingHttpHeaders): http.ClientRequest {
    return (url.protocol === "https:" ? https : http).request(url, { method, path, headers, agent });
  }

  /** All the requests that wait for a node share one probe. */
  #alive(node: Node): Promise<boolean> {
    node.probe ??= (async () => {
      const outgoing = this.#open(node, "GET", "/healthz", {});
      const limit = setTimeout(() => outgoing.destroy(new Error("no answer")), PROBE_MS);
      try {
        (await responseTo(outgoing.end())).resume();
        return true;
      } catch {
        return false;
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

function responseTo(outgoing: http.ClientRequest): Promise<http.IncomingMessage> {
  return new Promise((resolve, reject) => outgoing.on("response", resolve).on("error", reject));
}
