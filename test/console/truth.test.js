// What a page shows is so, and what it starts is what was chosen. Each test has keys of its own.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { confirm, openConsole, press, see, startBrowser } from "./browser.js";
import { startCluster, startSecureCluster } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

const browser = await startBrowser();
const cluster = await startCluster(3);
after(() => Promise.all([browser.close(), cluster.stop()]));

/** @type {(tag: string, steps: string) => string} */
const txn = (tag, steps) => cluster.ebb(["txn", "--tag", tag, ...steps.split(" ")]);

/** @type {(tag: string, keys: string[], value: string) => string} */
const putAll = (tag, keys, value) => cluster.ebb(["import", "--tag", tag], keys.map((key) => JSON.stringify({ key, value })).join("\n"));

/** @type {(prefix: string, n: number) => string[]} */
const numbered = (prefix, n) => Array.from({ length: n }, (_, i) => `${prefix}${100 + i}`);

/** @param {string} prefix */
const stored = (prefix) => Object.fromEntries(cluster.json("scan", "--prefix", prefix).map((row) => [row.key.slice(prefix.length), row.value]));

const now = () => cluster.ebb(["now"]).trim();

/** @type {(page: Page, key: string) => Promise<string>} */
const rowOf = async (page, key) => (await page.locator("tr", { hasText: key }).locator("td.wide").innerText()).replace(/\s+/g, " ").trim();

/** @type {(page: Page, name: string) => Promise<unknown>} */
const go = (page, name) => Promise.all([page.waitForEvent("load"), page.getByRole("button", { name, exact: true }).or(page.getByRole("link", { name, exact: true })).first().click()]);

test("shows the conflicts of balances that are kept with adds", async (t) => {
  txn("web", "put books/ada 100 put books/bob 100");
  txn("bad", "put books/i1 due add books/ada 9000");
  txn("bad", "put books/i2 due add books/ada 500");
  txn("bad", "put books/i3 due add books/bob 700");
  txn("web", "put books/i2 paid add books/ada -500");
  txn("web", "put books/i3 paid add books/bob -200");
  txn("web", "add books/ada -10 add books/bob -10");
  const ada = "Changed by this rewind: 9090 → 90 Taking back the rest would leave it as 90";
  const bob = "Left alone. Taking back the rest would mean: 590 → 90";

  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=books/&tag=bad`);
  await press(page, "List the conflicts");
  await see(page, "Left alone.");
  assert.deepEqual([await rowOf(page, "books/ada"), await rowOf(page, "books/bob")], [ada, bob]);

  const [{ id }] = cluster.json("rewind", "--prefix", "books/", "--only-tag", "bad", "--no-counters", "--yes");
  await page.goto(`${cluster.url}rewinds/${id}?conflicts=1`);
  assert.deepEqual([await rowOf(page, "books/ada"), await rowOf(page, "books/bob")], [ada, bob]);

  txn("web", "add books/bob -1");
  await page.reload();
  assert.equal(await rowOf(page, "books/bob"), "Left alone. Written again since, under web. Taking back the rest would mean: 589 → 89");
  await press(page, "all of them, on every page");
  await confirm(page, "the rest", "books/");
  await see(page, "It changed 3 keys"); // ada's invoice and payment cancel out
  assert.deepEqual(stored("books/"), { ada: "90", bob: "89" });

  txn("web", "add books/ada -5");
  await page.goto(`${cluster.url}rewinds/${id}?conflicts=1`);
  assert.equal(await page.locator(".pill.settled").count(), 4);
  assert.equal(await page.locator("[name=tick]").count(), 0);
  assert.equal(await rowOf(page, "books/ada"), "None of the damage is left in it. It is 85");
});

test("takes back one transaction of several with a timestamp, however it is reached", async (t) => {
  putAll("bad", ["one/a", "one/b"], "due");
  txn("web", "put one/a paid add one/cash 5");
  txn("web", "put one/b paid add one/cash 7");
  const [{ id }] = cluster.json("rewind", "--prefix", "one/", "--only-tag", "bad", "--yes");
  const page = await openConsole(t, browser, `${cluster.url}rewinds/${id}?conflicts=1`);
  await page.getByLabel("Rewind one/a").check();
  await press(page, "Preview rewinding the ticked keys");
  await see(page, "This rewind would be refused");
  assert.equal(await page.getByText("Include the other keys").count(), 0);
  await press(page, "Choose from the list of transactions");
  await page.locator("tr", { hasText: "one/a" }).getByRole("link", { name: "Take this one back" }).click();
  await see(page, "It takes back the one chosen transaction");
  await go(page, "Preview");
  assert.equal(await page.getByText("would stay").count(), 0);
  await confirm(page, "refunded", "one/");
  await see(page, "It also discarded 1 other transaction");
  assert.deepEqual(stored("one/"), { b: "paid", cash: "7" });

  await page.goto(`${cluster.url}rewinds/${id}?transactions=1`);
  assert.match(await rowOf(page, "one/a"), /It has since been taken back.$/);
  assert.match(await rowOf(page, "one/b"), /Take this one back/);
  await go(page, "Rewind log");
  await see(page, "taking back the transactions that build on them too (1 discarded)");

  cluster.ebb(["undo", `${id + 1}`, "--yes"]);
  await page.goto(`${cluster.url}rewinds/${id + 1}`);
  await press(page, "Redo…");
  await see(page, "It takes back again all 2 transactions");
  await press(page, `List the transactions that rewind ${id + 1} discarded`);
  await see(page, "one/cash");
});

test("refuses a confirmed rewind that has outgrown its preview", async (t) => {
  const before = now();
  txn("bad", "put grown/0 1");
  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=grown/&at=${before}`);
  await see(page, "Rewind 1 key");
  putAll("web", numbered("grown/", 500), "good");
  await confirm(page, "one key", "grown/");
  await see(page, "500 writes made since the preview");
  assert.equal(Object.keys(stored("grown/")).length, 501);
  await press(page, "Preview it again");
  await confirm(page, "all of them", "grown/");
  await see(page, "It changed 501 keys");
});

test("names the key and the prefix that it shows after Back", async (t) => {
  txn("web", "put then/a first put then/b second put else/c third");
  const page = await openConsole(t, browser, `${cluster.url}key?key=then/a`);
  await page.getByLabel("Key").fill("then/b");
  await go(page, "Show");
  await page.goBack();
  assert.deepEqual([await page.getByLabel("Key").inputValue(), await page.locator("pre").innerText()], ["then/a", "first"]);
  await see(page, "Value of then/a");
  assert.equal(await page.locator(".pill.created").count(), 1);

  await page.goto(`${cluster.url}data?prefix=then/`);
  await page.getByLabel("Prefix", { exact: true }).fill("else/");
  await go(page, "Show");
  await page.goBack();
  assert.equal(await page.getByLabel("Prefix", { exact: true }).inputValue(), "then/");
  assert.match((await page.getByRole("link", { name: "Changes" }).getAttribute("href")) ?? "", /prefix=then/);

  // A browser's page cache keeps the fields as they were left.
  await page.getByLabel("Prefix", { exact: true }).fill("else/");
  await page.evaluate(() => dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true })));
  assert.equal(await page.getByLabel("Prefix", { exact: true }).inputValue(), "then/");
});

test("carries no choice into the next plan unseen", async (t) => {
  txn("worse", "put next/a 1");
  const between = now();
  txn("worse", "put next/b 1");
  txn("other", "put next/c 1");
  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=next/&tag=worse&tagprefix=oth&upto=${between}&dependents=undo`);
  await press(page, "List every key");
  await press(page, "Back to the preview");
  await see(page, /up to .* taking back the transactions that build on them/);
  await go(page, "Timeline");
  assert.equal(await page.getByLabel("Or whose tag starts with").inputValue(), "oth");
  await page.locator(".labels").getByText("worse").click();
  await press(page, "Preview rewind");
  await see(page, "It takes back all 2 chosen transactions");
  assert.match(await page.locator(".confirm").innerText(), /only the writes tagged worse, keeping each transaction/);
});

test("leaves nothing out of a list without a word", async (t) => {
  const before = now();
  putAll("web", numbered("long/", 60), "v");
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=long/`);
  txn("web", "put long/155 later");
  await go(page, "Next page");
  assert.equal(await rowOf(page, "long/155"), "v");
  assert.doesNotMatch((await page.getByRole("link", { name: "Rewind", exact: true }).getAttribute("href")) ?? "", /at=/);

  await page.goto(`${cluster.url}rewind?${numbered("key=long/", 9).join("&")}&at=${before}`);
  assert.match(await page.locator(".confirm").innerText(), /key long\/107, key long\/108, back to/);

  for (const key of numbered("long/", 21)) cluster.ebb(["rewind", "--key", key, "--to", before, "--yes", "--no-preview"]);
  await page.goto(`${cluster.url}?prefix=long/`);
  await see(page, "Older rewinds are not marked");
  await page.goto(`${cluster.url}?prefix=long/&from=-3d`);
  await see(page, "The chart starts later than you asked");
  await page.goto(`${cluster.url}diff?prefix=long/&at=-3d`);
  await see(page, "This cluster did not exist at that time");
});

test("asks for the phrase that it then demands", async (t) => {
  const before = now();
  txn("bad", "put say/a 1 put said 1");
  const page = await openConsole(t, browser, `${cluster.url}rewind?key=said&range=say/..say0&at=${before}`);
  await confirm(page, "both", await page.locator(".confirm label code").innerText());
  await see(page, "It changed 2 keys");
});

test("reads a time in the zone that its page names, whatever another tab has chosen", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=x/`, { timezoneId: "Asia/Tokyo" });
  await page.evaluate(() => (document.cookie = "ebb_zone=UTC; path=/console/"));
  await page.locator("input[name=at]").fill("2020-02-02 15:50");
  await page.locator("input[name=at]").press("Enter");
  await page.waitForURL(/at=1580626200000000/);
});

test("follows a browser that has moved to another zone", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=x/`, { timezoneId: "Asia/Tokyo" });
  await page.evaluate(() => (document.cookie = "ebb_zone=Europe/Berlin; path=/console/"));
  await page.reload({ waitUntil: "commit" });
  await page.getByRole("button", { name: "Times in Asia/Tokyo" }).waitFor();
});

test("reads a time of day in the browser's zone on a first visit", async (t) => {
  for (const [timezoneId, offset] of [["Asia/Tokyo", "\\+09:00"], ["UTC", "UTC"]]) {
    const page = await openConsole(t, browser, `${cluster.url}data?prefix=x/&at=2020-02-02 15:50`, { timezoneId });
    await see(page, new RegExp(`did not exist at 2020-02-02 15:50:00.000000 ${offset}`));
  }
});

test("keeps a refused freeze's form, and says that a freeze is not shortened", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}freezes?prefix=cold/&tag=bad`);
  await page.getByLabel("Every key").check();
  await page.getByLabel("Name").fill("INC-1");
  await go(page, "Freeze");
  await see(page, "not both");
  await page.getByLabel("Every key").uncheck();
  await go(page, "Freeze");
  assert.deepEqual(cluster.json("freeze").map((f) => f.name), ["INC-1"]);
  assert.equal(await page.getByText("never shortened").count(), 0);
  await page.getByLabel("Name").fill("INC-1");
  await page.getByLabel("For", { exact: true }).fill("5m");
  await go(page, "Freeze");
  await see(page, "never shortened");
  await go(page, "Release");
});

test("tells a user with some rights that there is more", async (t) => {
  const secure = await startSecureCluster();
  t.after(secure.stop);
  /** @type {(username: string, rights: string) => Promise<Page>} */
  const openAs = (username, rights) => {
    const password = secure.ebb(["users", "add", username]).trim();
    secure.ebb(["users", "grant", username, rights, "--prefix", "invoice/"]);
    return openConsole(t, browser, `${secure.url}console/freezes`, { httpCredentials: { username, password }, ignoreHTTPSErrors: true });
  };
  secure.ebb(["freeze", "add", "INC-2", "--prefix", "invoice/", "--prefix", "account/", "--only-tag", "worse"]);
  const auditor = await openAs("auditor", "history");
  await see(auditor, "so there may be some");
  assert.equal(await auditor.getByText("Nothing is frozen").count(), 0);
  const support = await openAs("support", "history,rewind");
  await see(support, "prefix invoice/, and keys that you may not see");
  assert.equal(await support.getByRole("button", { name: "Release" }).count(), 0);

  secure.ebb(["txn", "--tag", "bad", "put", "invoice/1", "due", "add", "account/1", "5"]);
  secure.ebb(["rewind", "--all", "--only-tag", "bad", "--yes"]);
  await support.goto(`${secure.url}console/rewinds/1?keys=1`);
  await see(support, "only part of what it did");
});

test("pins the keys to leave too, since confirming reads their history", async (t) => {
  txn("held", "put held/invoice 1 add held-counter/n 1");
  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=held/&tag=held&leave=held-counter/`);
  await see(page, "Its history is pinned until");
  assert.match(cluster.ebb(["pin"]), /preview\/console-.*held-counter\//);
});

test("reads a first address in the zone that the browser has moved to", async (t) => {
  for (const left of ["Europe/Berlin", "UTC"]) {
    const page = await openConsole(t, browser, `${cluster.url}data?prefix=x/`, { timezoneId: "Asia/Tokyo" });
    for (const name of ["ebb_zone", "ebb_local_zone"]) await page.evaluate((cookie) => (document.cookie = cookie), `${name}=${left}; path=/console/`);
    await page.goto(`${cluster.url}data?prefix=x/&at=2020-02-02 15:50`, { waitUntil: "commit" });
    await see(page, /did not exist at 2020-02-02 15:50:00.000000 \+09:00/);
    assert.doesNotMatch(await page.locator("main").innerText(), /no longer kept|pin add/);
  }
});

test("takes back those that stay, and no later write of the same tag", async (t) => {
  txn("billing", "put q/1 bad");
  txn("billing", "put q/2 bad");
  txn("web", "put q/1 edited");
  const [{ id }] = cluster.json("rewind", "--prefix", "q/", "--only-tag", "billing", "--no-counters", "--yes");
  txn("billing", "put q/2 good put q/3 good");
  txn("web", "put q/3 edited");
  const page = await openConsole(t, browser, `${cluster.url}rewinds/${id}?conflicts=1`);
  await press(page, "Preview taking back all of them");
  await see(page, "this changes 1 key");
  await page.goto(`${cluster.url}rewinds/${id}`);
  await press(page, "Take back those that stay too");
  assert.equal(await page.getByLabel("Most other transactions").inputValue(), "2");
  for (const value of ["again", "and-again"]) txn("web", `put q/1 ${value}`);
  await confirm(page, "INC-1", "q/");
  await see(page, "the limit is 2");
  await press(page, "Preview it again");
  await confirm(page, "INC-1", "q/");
  await see(page, "It changed 1 key");
  assert.deepEqual(stored("q/"), { 2: "good", 3: "edited" });
  for (const query of ["", "?conflicts=1"]) {
    await page.goto(`${cluster.url}rewinds/${id}${query}`);
    assert.doesNotMatch(await page.locator("main").innerText(), /those that stay|taking back all/);
  }
});

test("asks about counters until they are declared, and offers no link that answers", async (t) => {
  cluster.ebb(["settings", "--stop-counting", "counter/"]);
  t.after(() => cluster.ebb(["settings", "--counters", "counter/"]));
  for (const amount of [40, 70]) txn("overcharge", `add dues/ada ${amount} add dues/next 1`);
  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=dues/&tag=overcharge`);
  await see(page, "Which keys are counters?");
  assert.equal(await page.locator(".confirm, a[href*=nocounters]").count(), 0);
  await page.getByLabel("But leave as it is").fill("dues/next");
  await page.getByLabel("No key is a counter").check();
  await press(page, "Preview again");
  await confirm(page, "INC-1", "dues/");
  await see(page, "It changed 1 key");
  assert.deepEqual(stored("dues/"), { next: "2" });
});

test("starts nothing from an undo's form once someone else has undone the rewind", async (t) => {
  txn("slip", "put stale/1 bad");
  const [{ id }] = cluster.json("rewind", "--prefix", "stale/", "--only-tag", "slip", "--yes");
  const page = await openConsole(t, browser, `${cluster.url}rewind?undo=${id}`);
  const [undo] = cluster.json("undo", `${id}`, "--yes");
  await confirm(page, "INC-1", `undo ${id}`);
  await page.waitForURL(new RegExp(`rewinds/${undo.id}`));
  assert.equal(cluster.json("rewinds")[0].id, undo.id);
});

test("warns of a misspelt tag in a freeze, and lists the freezes beside an error", async (t) => {
  txn("deploy", "put ice/1 x");
  const page = await openConsole(t, browser, `${cluster.url}freezes?prefix=ice/&tag=depoly`);
  await page.getByLabel("Name").fill("INC-typo");
  await go(page, "Freeze");
  await see(page, "no writes tagged depoly");
  await page.getByLabel("Name").fill("INC-2");
  await page.getByLabel("For", { exact: true }).fill("ages");
  await go(page, "Freeze");
  await see(page, "Check what you typed");
  await see(page, "INC-typo");
  cluster.ebb(["freeze", "release", "INC-typo"]);
});

test("shows the present on the first page of data", async (t) => {
  putAll("web", numbered("paged/", 60), "old");
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=paged/`);
  await go(page, "Next page");
  await see(page, "when the first page was read");
  txn("web", "put paged/100 new");
  await go(page, "First page");
  assert.equal(await rowOf(page, "paged/100"), "new");
});

test("lets a mistyped moment be corrected, and says when one means yesterday", async (t) => {
  const timezoneId = new Date().getUTCHours() === 23 ? "Asia/Tokyo" : "UTC";
  const page = await openConsole(t, browser, `${cluster.url}?at=14.01`, { timezoneId });
  await page.getByLabel("Moment", { exact: true }).fill("+5m");
  await go(page, "Try again");
  await see(page, "is in the future");
  await page.getByLabel("Moment", { exact: true }).fill(new Date(Date.now() + 1_800_000).toLocaleTimeString("en-GB", { timeZone: timezoneId }));
  await go(page, "Try again");
  await see(page, "so it means yesterday");
});

test("drops Every key when a prefix is brought from another page", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}data?all=1`);
  await page.getByLabel("Prefix", { exact: true }).fill("x/");
  await go(page, "Rewind");
  assert.equal(await page.getByLabel("Every key").isChecked(), false);
});

test("keeps to a saved preview, and says when a link leaves it", async (t) => {
  txn("saved", "put saved/a wrong");
  txn("saved", "put saved/b wrong");
  txn("web", "put saved/b paid");
  const [{ preview }] = cluster.json("rewind", "--prefix", "saved/", "--only-tag", "saved", "--dependents", "undo", "--no-counters", "--dry-run");
  for (const value of ["x", "y", "z"]) txn("web", `put saved/b ${value}`);
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=saved/&after=${preview}`);
  await press(page, "Its changes");
  await press(page, "saved/a");
  await see(page, "This is the real data.");
  await page.goBack();
  await press(page, "The real data at that moment");
  await see(page, "paid");

  await page.goto(`${cluster.url}rewind?preview=${preview}`);
  await press(page, "List every key");
  await press(page, "Back to the preview");
  await see(page, "when the preview was made");
  await page.getByLabel("Most other transactions").fill("4");
  await confirm(page, "INC-2", "saved/");
  await see(page, `came after preview ${preview}`);
});

test("does not offer all the conflicts of a rewind that is undone", async (t) => {
  txn("undone", "put undone/a wrong");
  txn("undone", "put undone/b wrong");
  txn("web", "put undone/b paid");
  const [{ id }] = cluster.json("rewind", "--prefix", "undone/", "--only-tag", "undone", "--yes");
  cluster.ebb(["undo", `${id}`, "--yes"]);
  const page = await openConsole(t, browser, `${cluster.url}rewinds/${id}?conflicts=1`);
  await see(page, "undone/b");
  assert.doesNotMatch(await page.locator("main").innerText(), /taking back all/);
});

test("keeps a moment in view, and leads from each button to a preview", async (t) => {
  cluster.ebb(["put", "bare/a", "1"]);
  txn("everywhere", "put everywhere/a 1");
  const page = await openConsole(t, browser, `${cluster.url}totals?prefix=bare/&count=1&until=${now()}`);
  assert.notEqual(await page.getByLabel("As of").inputValue(), "");
  await page.goto(`${cluster.url}transactions?prefix=bare/&untagged=1`);
  await press(page, "Take back all of these");
  await see(page, "this changes 1 key");
  await page.goto(`${cluster.url}?at=-400h`);
  await see(page, "older than the retention window");
  const [{ at }] = cluster.json("get", "bare/a");
  await page.goto(`${cluster.url}?tag=everywhere&at=${at}`);
  await press(page, "Preview rewind");
  await see(page, "this changes 1 key");
});
