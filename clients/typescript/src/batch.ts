import { EbbError, unanswered } from "./error.js";
import type { Node, Nodes, Request } from "./nodes.js";
import type { Leader } from "./routes.js";
import type { Schemas } from "./types.js";

type Answer = Schemas["BatchAnswer"];

/** Fewer cost a node less as requests of their own, and show that this process has time to send those. */
const FEWEST_CALLS = 5;
const MOST_CALLS = 256;
const MOST_BYTES = 256 << 10;
/** Calls gather until the batch before has brought its first answer, or for this long at most. */
const GATHER_MS = 2;

/** A get or a transaction. */
export interface Batchable {
  /** That of a BatchCall. */
  json: string;
  /** The key whose leader serves it with no further hop. */
  key?: Buffer;
  /** The same as a request of its own, if it can be one. */
  alone?: () => Request;
}

interface Call extends Batchable {
  timeoutMs: number;
  resolve(answer: Answer): void;
  reject(error: unknown): void;
}

/** Has a batcher for each leader, and one for the calls that any endpoint may take. */
export class Batchers {
  readonly #any: Batcher;
  readonly #byLeader = new WeakMap<object, Batcher>();

  constructor(private readonly nodes: Nodes) {
    this.#any = new Batcher(nodes);
  }

  /** Makes one try of a call. Only the first goes to a leader. */
  async call(call: Batchable, timeoutMs: number): Promise<Answer> {
    const leader = call.key && this.nodes.routes.leader(call.key);
    call.key = undefined;
    if (!leader) return this.#any.call(call, timeoutMs);
    const batcher = this.#byLeader.get(leader) ?? new Batcher(this.nodes, leader);
    this.#byLeader.set(leader, batcher);
    try {
      const answer = await batcher.call(call, timeoutMs);
      leader.note(true);
      return answer;
    } catch (error) {
      leader.note(!(error instanceof EbbError && ["unavailable", "unknown_outcome"].includes(error.code)));
      throw error;
    }
  }
}

/** Sends the calls that are made at about the same time in one request. Each still has an answer of its own, as soon as it ends. */
class Batcher {
  #waiting: Call[] = [];
  #bytes = 0;
  #unanswered = 0;

  constructor(
    private readonly nodes: Nodes,
    private readonly leader?: Leader<Node>,
  ) {}

  call({ json, alone }: Batchable, timeoutMs: number): Promise<Answer> {
    return new Promise((resolve, reject) => {
      if (this.#waiting.length === MOST_CALLS || this.#bytes + json.length > MOST_BYTES) this.#flush();
      this.#bytes += json.length;
      if (this.#waiting.push({ json, alone, timeoutMs, resolve, reject }) === 1) this.#flushSoon();
    });
  }

  #flushSoon(): void {
    setImmediate(() => this.#unanswered === 0 && this.#flush());
  }

  #flush(): void {
    if (this.#waiting.length >= FEWEST_CALLS || this.#waiting.some((call) => !call.alone)) {
      void this.#send(this.#waiting);
    } else {
      for (const call of this.#waiting) void this.#send([call]);
    }
    [this.#waiting, this.#bytes] = [[], 0];
  }

  async #send(calls: Call[]): Promise<void> {
    let counted = 1;
    const answered = (): void => {
      if (counted) this.#flushSoon();
      [this.#unanswered, counted] = [this.#unanswered - counted, 0];
      clearTimeout(patience);
    };
    const patience = setTimeout(answered, GATHER_MS);
    this.#unanswered++;
    const timeoutMs = Math.max(...calls.map((call) => call.timeoutMs));
    try {
      let left = calls.length;
      for await (const answers of this.#answers(calls, timeoutMs)) {
        answered();
        left -= answers.length;
        for (const answer of answers) {
          if (answer.route) this.nodes.routes.learn(answer.route);
          if (answer.error) calls[answer.index]?.reject(new EbbError(answer.error));
          else calls[answer.index]?.resolve(answer);
        }
      }
      if (left > 0) throw unanswered("the answer was cut short", true);
    } catch (error) {
      // One call that cannot be read has the whole request refused, and the others must not share its error.
      const malformed = calls.length > 1 && error instanceof EbbError && error.code === "invalid";
      for (const call of calls) {
        if (malformed) void this.#send([call]);
        else call.reject(error);
      }
    } finally {
      answered();
    }
  }

  async *#answers(calls: Call[], timeoutMs: number): AsyncGenerator<Answer[]> {
    const common = { timeoutMs, routed: true, leader: this.leader };
    const alone = calls.length === 1 && calls[0]?.alone?.();
    if (alone) {
      const result = await this.nodes.ask<never>({ ...alone, ...common }, timeoutMs);
      yield [alone.method === "GET" ? { index: 0, get: result } : { index: 0, txn: result }];
    } else {
      const body = `{"calls":[${calls.map((call) => call.json).join(",")}]}`;
      yield* this.nodes.stream<Answer>({ method: "POST", path: "/v1/batch", body, ...common }, timeoutMs);
    }
  }
}
