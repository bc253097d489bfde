// A support engineer's afternoon, in a real browser on a running cluster. The tests run in order.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { confirm, figures, openConsole, press, reboundHost, screenshot, see, startBrowser } from "./browser.js";
import { startCluster, startSecureCluster } from "./cluster.js";

const browser = await startBrowser();
const cluster = await startCluster(5);
cluster.ebb(["settings", "--always-leave", "counter/"]);
after(() => Promise.all([browser.close(), cluster.stop()]));

/** @param {number} n */
const keyOf = (n) => `invoice/${1000 + n}`;

/**
 * @param {number} n
 * @param {object} [changes]
 */
const invoice = (n, changes) => JSON.stringify({ customer: `c-${n % 37}`, total: 100 + n, currency: "EUR", status: "open", ...changes });

/**
 * Writes the invoices from one number up to another.
 * @param {string} tag
 * @param {number} from
 * @param {number} to
 * @param {(n: number) => string} valueFor
 */
function write(tag, from, to, valueFor) {
  const rows = Array.from({ length: to - from }, (_, i) => JSON.stringify({ key: keyOf(from + i), value: valueFor(from + i) }));
  cluster.ebb(["import", "--tag", tag], rows.join("\n"));
}

/** @param {string[]} flags */
const invoices = (...flags) => Object.fromEntries(cluster.json("scan", "--prefix", "invoice/", ...flags).map((row) => [row.key, row.value]));

// Billing issues invoices and customers pay them. Then a deploy multiplies 240 totals by a hundred,
// deletes one invoice and makes up two, and customers pay three of the damaged ones.
for (let n = 50; n < 600; n += 50) cluster.ebb(["split", keyOf(n)]);
for (let step = 0; step < 30; step++) {
  write("billing-v41", step * 20, step * 20 + 12 + (step % 9), invoice);
  write("billing-v41", step * 20 + 12, step * 20 + 20, invoice);
  write("payments", step * 3, step * 3 + 1 + (step % 3), (n) => invoice(n, { status: "paid" }));
  if (step >= 18 && step < 24) write("deploy-4711", step * 40 - 620, step * 40 - 580, (n) => invoice(n, { total: 100 * (100 + n) }));
  await sleep(100);
}
write("deploy-4711", 700, 702, invoice);
cluster.ebb(["txn", "--tag", "deploy-4711", "del", keyOf(99)]);
write("payments", 100, 103, (n) => invoice(n, { total: 100 * (100 + n), status: "paid" }));
const damaged = invoices();
/** @type {Record<string, string>} */
const repaired = { ...damaged, [keyOf(99)]: invoice(99) };
for (let n = 103; n < 340; n++) repaired[keyOf(n)] = invoice(n);
delete repaired[keyOf(700)];
delete repaired[keyOf(701)];

test("finds a bad deploy, previews, rewinds and undoes it", async (t) => {
  const page = await openConsole(t, browser, cluster.url);
  await page.getByLabel("Prefix", { exact: true }).fill("invoice/");
  await press(page, "Show");
  await see(page, "Writes to prefix invoice/");
  const suspect = page.locator(".labels li", { hasText: "appeared last" });
  assert.match(await suspect.innerText(), /deploy-4711\s+243 writes/);
  await suspect.getByRole("link").click();
  assert.match(await page.getByLabel("Moment", { exact: true }).inputValue(), /\.\d{6} \+0[12]:00$/);
  await screenshot(page, "timeline");

  await press(page, "Changes since");
  await see(page, "invoice/1103");
  assert.match(await page.getByRole("row", { name: "invoice/1103" }).innerText(), /deploy-4711\s+total\s+203\s+→\s+20300\s*$/);
  await figures(page);
  await screenshot(page, "changes");
  await press(page, "invoice/1100");
  await see(page, "Versions, newest first");
  assert.match(await page.locator("pre").innerText(), /"total": 200,/);
  assert.match(await page.locator("table").innerText(), /payments.*"open".*"paid".*deploy-4711.*200.*20000.*billing-v41/s);
  assert.match(await page.locator("tr[aria-current]").innerText(), /billing-v41/);
  await screenshot(page, "key");
  await page.goBack();
  await page.goBack();

  await suspect.getByRole("link").click();
  await page.getByLabel("Tag to undo").fill("");
  await press(page, "Preview rewind");
  await see(page, /Warning: writes under 3 tags would be discarded/);
  await page.getByLabel("Only the writes tagged").fill("deploy-4711");
  assert.ok(await page.locator(".confirm button").isDisabled(), "an edited plan must be previewed again");
  await press(page, "Preview");
  await see(page, "this changes 240 keys");
  assert.equal(await figures(page), "restored 237 deleted 2 revived 1 unchanged 0 conflicts 3 writes discarded 240");
  await screenshot(page, "preview");
  await press(page, "List the conflicts");
  await see(page, "invoice/1102");
  assert.deepEqual(await page.locator("td.key").allInnerTexts(), [100, 101, 102].map(keyOf));
  await press(page, "Back to the preview");

  await confirm(page, "INC-88: wrong totals", "invoice");
  assert.deepEqual(cluster.json("rewinds"), [], "the wrong phrase must start nothing");
  await confirm(page, "INC-88: wrong totals", "invoice/");
  await see(page, "It changed 240 keys");
  assert.deepEqual(invoices(), repaired);
  assert.equal(cluster.json("rewinds")[0].reason, "INC-88: wrong totals");
  await screenshot(page, "result");

  await press(page, "Undo…");
  await see(page, "this changes 240 keys");
  await screenshot(page, "undo");
  await confirm(page, "checking", "undo 1");
  await see(page, "Undoes");
  await see(page, "It changed 240 keys");
  assert.deepEqual(invoices(), damaged);

  await press(page, "Timeline");
  await see(page, "Rewinds in this time");
  assert.equal(await page.locator(".mark").count(), 2);
  await screenshot(page, "marked");
  await press(page, "Rewind log");
  await see(page, "Undo of rewind 1");
  await screenshot(page, "log");
});

test("rewinds the conflicts that are ticked", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}rewinds/1`);
  await press(page, "Review the conflicts");
  await page.getByLabel(`Rewind ${keyOf(101)}`).check();
  await screenshot(page, "conflicts");
  await press(page, "Preview rewinding the ticked keys");
  await confirm(page, "INC-88: conflict", keyOf(101));
  await see(page, "It changed 1 key");
  assert.deepEqual(invoices(), { ...damaged, [keyOf(101)]: invoice(101) });
});

test("picks a moment by keyboard, and shares it with someone in another zone", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}?prefix=invoice/`);
  for (let stops = 0; !(await page.locator(".column:focus").count()); stops++) {
    assert.ok(stops < 40, "Tab never reaches the chart");
    await page.keyboard.press("Tab");
  }
  for (const key of ["PageDown", "PageDown", "ArrowRight"]) await page.keyboard.press(key);
  const at = (await page.locator(".column").nth(21).getAttribute("data-at")) ?? "";
  await page.getByLabel("Moment", { exact: true }).press("Enter");
  await see(page, "in the past");
  assert.equal(new URL(page.url()).searchParams.get("at"), at);
  await screenshot(page, "data");
  await press(page, "Copy link");
  await see(page, "Copied");

  const theirs = await openConsole(t, browser, await page.evaluate(() => navigator.clipboard.readText()), { timezoneId: "Asia/Tokyo" });
  await see(theirs, /As of .* \+09:00/);
  /** @type {string[]} */
  const shown = [];
  for (;;) {
    shown.push(...(await theirs.locator("td:is(.key, .wide)").allInnerTexts()));
    const next = theirs.getByRole("link", { name: "Next page" });
    if (!(await next.count())) break;
    await theirs.goto(new URL((await next.getAttribute("href")) ?? "", theirs.url()).href);
  }
  assert.ok(shown.length > 0);
  assert.deepEqual(shown, Object.entries(invoices("--as-of", at)).flat());
});

test("adds a prefix, zooms in, switches to UTC and explains a bad time", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}?prefix=invoice/&last=15m`);
  await press(page, "Add a prefix");
  await page.keyboard.type("account/");
  await press(page, "Show");
  await see(page, "Writes to prefix invoice/, prefix account/");
  await page.locator(".labels").getByText("deploy-4711").click();
  const columns = await page.getByText(/a column is/).innerText();
  await press(page, "Zoom in");
  await page.waitForURL(/around=/);
  assert.notEqual(await page.getByText(/a column is/).innerText(), columns);
  await press(page, "Times in Europe/Berlin");
  await see(page, /UTC to .* UTC/);
  assert.match(await page.getByLabel("Moment", { exact: true }).inputValue(), / UTC$/);
  await page.getByLabel("From").fill("teatime");
  await press(page, "Show");
  await see(page, '"teatime" is not a time');
  await screenshot(page, "mistake");
});

test("shows keys, values and tags as text", async (t) => {
  const markup = `</code><img src=x onerror="throw 1">`;
  const odd = String.raw`"odd/\x00\xff\u202e\r\n"`;
  cluster.ebb(["put", "--tag", "<b>&amp;", `odd/${markup}`, `{"<i>":"\u202e${markup.replaceAll('"', "'")}"}`]);
  cluster.ebb(["put", "--quoted", odd, String.raw`"\x1b[2J\xfe"`]);
  cluster.ebb(["put", `odd/${"long".repeat(200)}`, "x".repeat(100_000)]);
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=odd/`);
  assert.deepEqual((await page.locator("td.key").allInnerTexts()).slice(0, 2), [odd, `odd/${markup}`]);
  await screenshot(page, "odd");
  await press(page, odd);
  await see(page, String.raw`"\x1b[2J\xfe"`);
  for (const path of ["?", "data?", "diff?at=-1h&", "rewind?at=-1h&"]) {
    await page.goto(`${cluster.url}${path}prefix=odd/`);
    await see(page, "<b>&amp;");
    assert.equal(await page.locator("main :is(img, i, code b, bdi b)").count(), 0);
    // biome-ignore lint/suspicious/noControlCharactersInRegex: they are what it looks for
    assert.doesNotMatch(await page.locator("main").innerText(), /[\0\x1b\u202e\ufffd]/);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  }
});

test("keeps another site in the same browser from reading and rewinding", async (t) => {
  const site = createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<p>Another site")).listen(0, "127.0.0.1");
  await once(site, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (site.address());
  const page = await browser.newPage();
  t.after(() => page.close().then(() => site.close()));
  const data = `${cluster.url}data?prefix=invoice/`;
  const start = `${cluster.url}rewinds?prefix=invoice/&at=${cluster.json("rewinds", "1")[0].to}&nonce=1&reason=x&confirm=invoice/`;
  const rewinds = cluster.json("rewinds").length;

  for (const host of ["127.0.0.1", "localhost"]) {
    await page.goto(`http://${host}:${port}/`);
    await assert.rejects(page.evaluate((url) => fetch(url).then((r) => r.text()), data));
    await page.evaluate((url) => fetch(url, { method: "POST", mode: "no-cors" }).catch(() => {}), start);
    await page.setContent(`<iframe src="${data}"></iframe><form method="post" action="${start}"><button>Go</button></form>`);
    assert.doesNotMatch(await page.frames()[1].content(), /invoice\/1/);

    // A link works, and the page that it opens is out of the site's reach.
    const opening = page.context().waitForEvent("page");
    const handle = await page.evaluateHandle((url) => ({ opened: open(url) }), data);
    await see(await opening, "invoice/1000");
    await page.waitForFunction((h) => h.opened?.closed, handle, { polling: 50 });

    const answer = page.waitForResponse(start);
    await press(page, "Go");
    assert.equal((await answer).status(), 403);
    await page.waitForURL(start);
  }
  assert.equal((await page.goto(data.replace("127.0.0.1", reboundHost)))?.status(), 403);
  assert.equal(cluster.json("rewinds").length, rewinds);
});

test("logs a user in over TLS, and rewinds in their name", async (t) => {
  const secure = await startSecureCluster();
  t.after(secure.stop);
  const password = secure.ebb(["users", "add", "support"]).trim();
  secure.ebb(["users", "grant", "support", "history,rewind", "--prefix", "invoice/"]);
  secure.ebb(["put", keyOf(0), "wrong"]);
  const page = await openConsole(t, browser, secure.url, { httpCredentials: { username: "support", password }, ignoreHTTPSErrors: true, colorScheme: "dark" });
  await see(page, "Start with a prefix");
  await screenshot(page, "login");
  await press(page, "Health");
  await see(page, 'user "support" does not have the admin right');
  await page.goto(`${secure.url}console/rewind?prefix=invoice/&at=-1m`);
  await confirm(page, "INC-89", "invoice/");
  await see(page, "It changed 1 key");
  await see(page, "by support");
  await screenshot(page, "dark");
  assert.equal(secure.ebb(["scan", "--prefix", "invoice/"]), "");
});

/**
 * Two nodes are a majority of a range's three replicas, and not of the five that keep rewinds' records.
 * @returns {string[]}
 */
function majorityOfARange() {
  const { voters } = cluster.json("ranges")[1];
  const others = cluster.json("nodes").filter((node) => voters.includes(node.id) && node.address !== new URL(cluster.url).host);
  return others.slice(0, 2).map((node) => node.address);
}

/** @type {(t: import("node:test").TestContext, page: import("playwright-core").Page, text: RegExp) => Promise<void>} */
async function refreshUntil(t, page, text) {
  while (!text.test(await page.locator("main").innerText())) {
    await sleep(500, undefined, { signal: t.signal });
    await page.reload();
  }
}

test("shows what holds a rewind up, cancels it, and follows the next to its end", { timeout: 120_000 }, async (t) => {
  const sound = invoices();
  cluster.ebb(["put", keyOf(101), "stray", "--tag", "stray"]);
  const plan = `${cluster.url}rewind?prefix=invoice/&tag=stray`;
  const [first, second, health] = [await openConsole(t, browser, plan), await openConsole(t, browser, plan), await openConsole(t, browser, `${cluster.url}health`)];
  await refreshUntil(t, health, /Healthy\./);
  await screenshot(health, "healthy");

  const paused = majorityOfARange();
  const resume = () => paused.forEach((address) => cluster.signal(address, "SIGCONT"));
  t.after(resume);
  paused.forEach((address) => cluster.signal(address, "SIGSTOP"));
  await refreshUntil(t, health, /range unavailable.*node down/is);
  await screenshot(health, "health");

  await confirm(first, "to be cancelled", "invoice/");
  await see(first, /waiting for range \d+/);
  await screenshot(first, "progress");
  await press(first, "Cancel the rewind");
  await see(first, "It changed nothing.");

  await confirm(second, "to be followed", "invoice/");
  await see(second, "In progress");
  resume();
  await see(second, "It changed 1 key");
  assert.deepEqual(invoices(), sound);
});

// This leaves a node dead, so it comes last.
test("lists nothing while one range is down, and follows a rewind through a node's death", { timeout: 300_000 }, async (t) => {
  const sound = invoices();
  cluster.ebb(["put", keyOf(101), "stray", "--tag", "astray"]);
  const [rewind, listing] = [await openConsole(t, browser, `${cluster.url}rewind?prefix=invoice/&tag=astray`), await openConsole(t, browser, `${cluster.url}health`)];
  for (const page of [rewind, listing]) page.setDefaultTimeout(0);
  await refreshUntil(t, listing, /Healthy\./);
  const [dying, returning] = majorityOfARange();
  for (const address of [dying, returning]) cluster.signal(address, "SIGSTOP");
  try {
    await refreshUntil(t, listing, /range unavailable.*node down/is);
    await listing.goto(`${cluster.url}data?prefix=invoice/`);
    await see(listing, "The cluster could not answer");
    assert.doesNotMatch(await listing.locator("main").innerText(), /invoice\/|dial/);
    await confirm(rewind, "through a death", "invoice/");
    await see(rewind, /waiting for range \d+/);
  } finally {
    cluster.signal(dying, "SIGKILL");
    cluster.signal(returning, "SIGCONT");
  }
  await see(rewind, "It changed 1 key");
  assert.deepEqual(invoices(), sound);
});
