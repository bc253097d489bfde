import { EbbError, unanswered } from "./error.js";
import type { Nodes, Request } from "./nodes.js";
import type { Schemas } from "./types.js";

type Answer = Schemas["BatchAnswer"];

const MOST_CALLS = 256;
const MOST_BYTES = 256 << 10;
/** Calls gather until the batch before has brought its first answer, or for this long at most. */
const GATHER_MS = 2;

interface Call {
  json: string;
  timeoutMs: number;
  resolve(answer: Answer): void;
  reject(error: unknown): void;
}

/** Sends the calls that are made at about the same time in one request. Each still has an answer of its own, as soon as it ends. */
export class Batcher {
  #waiting: Call[] = [];
  #bytes = 0;
  #unanswered = 0;

  constructor(private readonly nodes: Nodes) {}

  /** Makes one try of a call, which is the JSON of a BatchCall. */
  call(json: string, timeoutMs: number): Promise<Answer> {
    return new Promise((resolve, reject) => {
      if (this.#waiting.length === MOST_CALLS || this.#bytes + json.length > MOST_BYTES) this.#flush();
      this.#bytes += json.length;
      if (this.#waiting.push({ json, timeoutMs, resolve, reject }) === 1) this.#flushSoon();
    });
  }

  #flushSoon(): void {
    setImmediate(() => this.#unanswered === 0 && this.#flush());
  }

  #flush(): void {
    if (this.#waiting.length > 0) void this.#send(this.#waiting);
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
    const body = `{"calls":[${calls.map((call) => call.json).join(",")}]}`;
    const timeoutMs = Math.max(...calls.map((call) => call.timeoutMs));
    const request: Request = { method: "POST", path: "/v1/batch", body, timeoutMs };
    try {
      let left = calls.length;
      for await (const answers of this.nodes.stream<Answer>(request, timeoutMs)) {
        answered();
        left -= answers.length;
        for (const answer of answers) {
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
}
