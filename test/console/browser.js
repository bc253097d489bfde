// Headless Chromium: the one named by $CHROMIUM, or else the one in PATH.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

/** A name that resolves to this machine, as a site's own does after DNS rebinding. */
export const reboundHost = "rebound.test";

export function startBrowser() {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", `--host-resolver-rules=MAP ${reboundHost} 127.0.0.1`],
  });
}

/**
 * Opens the console in a new profile. The test fails if a script throws, the content security
 * policy blocks anything, or anything is loaded from elsewhere.
 * @param {import("node:test").TestContext} t
 * @param {import("playwright-core").Browser} browser
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} [options]
 */
export async function openConsole(t, browser, url, { timezoneId = "Europe/Berlin", ...options } = {}) {
  const context = await browser.newContext({ ...options, timezoneId, viewport: { width: 1280, height: 720 }, permissions: ["clipboard-read", "clipboard-write"] });
  const page = await context.newPage();
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/i.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin !== new URL(url).origin && faults.push(request.url()));
  t.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  // The first visit loads the page again once the script has told the node the zone.
  await page.goto(url, { waitUntil: "commit" });
  await page.getByRole("button", { name: `Times in ${timezoneId}` }).waitFor();
  await page.waitForLoadState();
  return page;
}

/**
 * Saves a picture of the page in $SCREENSHOTS, if that is set.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
export async function screenshot(page, name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}

/** @typedef {import("playwright-core").Page} Page */

/**
 * @param {Page} page
 * @param {string} name
 */
export const press = (page, name) => page.getByRole("button", { name }).or(page.getByRole("link", { name })).first().click();

/**
 * @param {Page} page
 * @param {string | RegExp} text
 */
export const see = (page, text) => page.getByText(text).first().waitFor();

/** @param {Page} page */
export async function figures(page) {
  await page.locator(".figures").waitFor();
  return (await page.locator(".figures").innerText()).toLowerCase().replace(/\s+/g, " ");
}

/**
 * @param {Page} page
 * @param {string} reason
 * @param {string} phrase
 */
export async function confirm(page, reason, phrase) {
  await page.getByLabel("Reason").fill(reason);
  await page.getByLabel("to confirm").fill(phrase);
  await page.keyboard.press("Enter");
}
