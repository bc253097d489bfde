// Clusters of real processes, and the ebb command pointed at them.
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

/**
 * Returns the first of some free ports in a row. They lie below those that the kernel hands out, and those of
 * the Go tests' clusters, which look free while their nodes are down.
 * @param {number} count
 * @returns {Promise<number>}
 */
async function freePorts(count) {
  const first = randomInt(8000, 9000);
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

const scratch = mkdtempSync(join(tmpdir(), "ebb-console-"));
process.on("exit", () => rmSync(scratch, { recursive: true }));

const binary = process.env.EBB_TEST_BINARY ?? join(scratch, "ebb");
if (!process.env.EBB_TEST_BINARY) {
  execFileSync("go", ["build", "-buildvcs=false", "-o", binary, "./cmd/ebb"], { cwd: new URL("../..", import.meta.url) });
}

/**
 * Returns a function that runs the ebb command with some flags, and returns what it prints.
 * @param {string[]} flags
 * @returns {(args: string[], input?: string) => string}
 */
function commandWith(...flags) {
  return (args, input) => execFileSync(binary, [...flags, ...args], { input, encoding: "utf8", stdio: "pipe" });
}

/**
 * Starts a process that runs until it is stopped, or until this one ends.
 * @param {string[]} args
 */
function launch(...args) {
  const child = spawn(binary, [...args, "--memory", "256MiB"], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(child, "exit");
  process.on("exit", () => child.kill());
  return { child, stop: () => (child.kill(), ended) };
}

/**
 * Starts a cluster of one node with TLS and logins, on which the command runs as root.
 * @param {string[]} counters the flags that declare them
 */
export async function startSecureCluster(counters = ["--no-counters"]) {
  const [certs, address] = [join(scratch, "certs"), `127.0.0.1:${await freePorts(1)}`];
  commandWith()(["certs", "--dir", certs, "--hosts", "127.0.0.1"]);
  const { stop } = launch("node", "--data", join(scratch, "secure"), "--listen", address, "--certs", join(certs, "node"), "--log-level", "error");
  const ebb = commandWith("--endpoints", address, "--ca", join(certs, "ca.crt"), "--token-file", join(certs, "root.token"));
  ebb(["init", ...counters]);
  return { url: `https://${address}/`, ebb, stop };
}

/** @param {number} nodes */
export async function startCluster(nodes) {
  const port = await freePorts(nodes);
  const { child: dev, stop } = launch("dev", "--dir", join(scratch, "dev"), "--nodes", `${nodes}`, "--port", `${port}`);
  let url = "";
  for await (const line of createInterface(dev.stdout)) {
    url = line.match(/^console: (.*)/)?.[1] ?? "";
    if (url) break;
  }
  if (!url) throw new Error("ebb dev did not print the console's address");

  const ebb = commandWith("--endpoints", `127.0.0.1:${port}`);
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
    stop,
  };
}
