// A cluster under `ebb dev`, and the ebb command pointed at it.
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

/**
 * Returns the first of some free ports in a row, below those that the kernel hands out.
 * @param {number} count
 * @returns {Promise<number>}
 */
async function freePorts(count) {
  const first = randomInt(20000, 30000);
  for (let port = first; port < first + count; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    try {
      await once(server, "listening");
    } catch {
      return freePorts(count);
    }
    await once(server.close(), "close");
  }
  return first;
}

/** @param {number} nodes */
export async function startCluster(nodes) {
  const dir = mkdtempSync(join(tmpdir(), "ebb-console-"));
  const binary = process.env.EBB_TEST_BINARY ?? join(dir, "ebb");
  if (!process.env.EBB_TEST_BINARY) {
    execFileSync("go", ["build", "-buildvcs=false", "-o", binary, "./cmd/ebb"], { cwd: new URL("../..", import.meta.url) });
  }
  const port = await freePorts(nodes);
  const args = ["dev", "--dir", join(dir, "data"), "--nodes", `${nodes}`, "--port", `${port}`, "--memory", "256MiB"];
  const dev = spawn(binary, args, { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(dev, "exit");
  let url = "";
  for await (const line of createInterface(dev.stdout)) {
    url = line.match(/^console: (.*)/)?.[1] ?? "";
    if (url) break;
  }
  if (!url) throw new Error("ebb dev did not print the console's address");

  /**
   * @param {string[]} args
   * @param {string} [input]
   */
  const ebb = (args, input) =>
    execFileSync(binary, ["--endpoints", `127.0.0.1:${port}`, ...args], { input, encoding: "utf8", stdio: "pipe", maxBuffer: 1 << 28 });

  return {
    url,
    ebb,
    /**
     * @param {string[]} args
     * @returns {any[]}
     */
    json: (...args) => ebb([...args, "--json"]).split("\n").filter(Boolean).map((line) => JSON.parse(line)),
    /**
     * Signals the one of this cluster's nodes that listens at an address.
     * @param {string} address
     * @param {NodeJS.Signals} signal
     */
    signal(address, signal) {
      process.kill(Number(execFileSync("pgrep", ["-P", `${dev.pid}`, "-f", `listen[ =]${address}`])), signal);
    },
    async stop() {
      dev.kill("SIGINT");
      await ended;
      rmSync(dir, { recursive: true });
    },
  };
}
