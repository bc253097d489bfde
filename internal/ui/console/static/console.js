// The console's pages are whole without this script, which saves round trips. A page may still be
// arriving when it runs, so it listens on the document. It never makes markup from text.

const pollMs = 500;
const localZone = Intl.DateTimeFormat().resolvedOptions().timeZone;
const shownZone = document.documentElement.dataset.zone;

/**
 * Sets the zone that times are shown in, and notes the browser's own. That tells a choice of UTC from having once been there.
 * @param {string} zone
 */
function showTimesIn(zone) {
  for (const cookie of [`ebb_zone=${zone}`, `ebb_local_zone=${localZone}`]) document.cookie = `${cookie}; path=/console/; max-age=31536000; samesite=lax`;
  if (zone !== shownZone && hasCookie(`ebb_zone=${zone}`)) location.reload();
}

/** @param {string} cookie */
function hasCookie(cookie) {
  return document.cookie.split("; ").includes(cookie);
}

/**
 * Returns what the page's fields say has been picked: the values of each parameter that has a field.
 * @returns {Map<string, string[]>}
 */
function picks() {
  const all = new Map();
  for (const input of fields("input[data-pick]")) {
    const given = input.value !== "" && (input.checked || input.type === "text");
    all.set(input.name, [...(all.get(input.name) ?? []), ...(given ? [input.value] : [])]);
  }
  return all;
}

/**
 * Puts what has been picked in an address's query or a form's data.
 * @param {URLSearchParams | FormData} params
 */
function carry(params) {
  for (const [name, values] of picks()) {
    params.delete(name);
    for (const value of values) params.append(name, value);
  }
  // On a page without the box, a prefix replaces "Every key".
  if (params.has("prefix") && !picks().has("all")) params.delete("all");
}

/**
 * Says which zone the times in a query or a form's data were typed in. All tabs share the cookie.
 * @param {URLSearchParams | FormData} params
 */
function nameZone(params) {
  const typed = ["at", "from", "to", "until", "upto", "old"].some((name) => /\D/.test(String(params.get(name) ?? "")));
  if (typed && shownZone) params.set("zone", shownZone);
}

/** @param {string} address */
function withPicks(address) {
  const url = new URL(address, location.href);
  carry(url.searchParams);
  nameZone(url.searchParams);
  return url.href;
}

function updateLinks() {
  for (const link of document.querySelectorAll("a[data-carries]")) link.setAttribute("href", withPicks(link.getAttribute("href") ?? ""));
}

/**
 * Makes a link's moment the one picked, and its tag if it has one.
 * @param {HTMLElement | SVGElement} link
 */
function pick(link) {
  const { at = "", exact = "", x = "", tag, untagged } = link.dataset;
  fields("#moment")[0].value = exact;
  if (tag !== undefined) {
    fields(".moment [name=tag]").forEach((input, i) => (input.value = i === 0 ? tag : ""));
    fields(".moment [name=tagprefix]").forEach((input) => (input.value = ""));
    fields(".moment [name=untagged]")[0].checked = untagged !== undefined;
  }
  document.querySelector("#cursor")?.setAttribute("x", x);
  document.querySelector("#cursor")?.removeAttribute("visibility");
  const here = new URL(withPicks(link.getAttribute("href") ?? ""));
  here.searchParams.set("at", at);
  here.searchParams.delete("zone");
  history.replaceState(null, "", here);
  updateLinks();
}

/** @param {string} selector */
function fields(selector) {
  return /** @type {HTMLInputElement[]} */ ([...document.querySelectorAll(selector)]);
}

/**
 * Confirming starts the plan that was previewed, so it must not seem to start another that the form above it
 * shows: one that has been edited, or that the browser has filled in after Back. Reports whether it does.
 */
function checkStale() {
  const stale = fields("#plan input").some((input) => input.value !== input.defaultValue || input.checked !== input.defaultChecked);
  document.querySelector(".confirm button")?.toggleAttribute("disabled", stale);
  document.querySelector("#stale")?.toggleAttribute("hidden", !stale);
  return stale;
}

/** @type {Record<string, (control: HTMLElement) => unknown>} */
const actions = {
  zone: () => showTimesIn(shownZone === "UTC" ? localZone : "UTC"),
  back: () => history.back(),
  another(button) {
    const label = /** @type {HTMLElement} */ (button.previousElementSibling?.cloneNode(true));
    const input = /** @type {HTMLInputElement} */ (label.querySelector("input"));
    input.value = input.defaultValue = "";
    button.before(label);
    input.focus();
  },
  async copy(link) {
    const address = /** @type {HTMLAnchorElement} */ (link).href;
    try {
      await navigator.clipboard.writeText(address);
      link.textContent = "Copied";
    } catch {
      location.assign(address); // plain HTTP has no clipboard, but it has an address bar
    }
  },
};

document.addEventListener("click", (event) => {
  if (!(event.target instanceof Element) || event.ctrlKey || event.metaKey || event.shiftKey) return;
  const control = /** @type {HTMLElement | null} */ (event.target.closest("[data-at], [data-action]"));
  if (!control) return;
  event.preventDefault();
  if (control.dataset.action) actions[control.dataset.action](control);
  else pick(control);
});

// The chart is one stop for the Tab key, and the arrows move within it.
document.addEventListener("keydown", (event) => {
  const current = event.target;
  if (!(current instanceof SVGElement) || !current.matches(".column") || event.altKey || event.metaKey) return;
  const columns = /** @type {SVGElement[]} */ ([...document.querySelectorAll(".column")]);
  const step = { ArrowLeft: -1, ArrowRight: 1, PageUp: -10, PageDown: 10, Home: -Infinity, End: Infinity }[event.key];
  if (!step) return;
  event.preventDefault();
  const next = columns[Math.max(0, Math.min(columns.indexOf(current) + step, columns.length - 1))];
  current.tabIndex = -1;
  next.tabIndex = 0;
  next.focus();
  pick(next);
});

document.addEventListener("input", ({ target }) => {
  if (!(target instanceof HTMLInputElement)) return;
  const { phrase } = target.dataset;
  if (phrase) target.setCustomValidity(target.value === phrase ? "" : `Type ${phrase}`);
  if ("ticks" in target.dataset) fields("[name=tick][type=checkbox]").forEach((box) => (box.checked = target.checked));
  if (target.name === "prefix" && target.value !== "") fields("[name=all][type=checkbox]").forEach((box) => (box.checked = false));
  if ("pick" in target.dataset) updateLinks();
  checkStale();
});

document.addEventListener("submit", (event) => {
  if (event.target instanceof Element && event.target.matches(".confirm") && checkStale()) event.preventDefault();
});

// A page may have two forms, each with some of the picks.
document.addEventListener("formdata", (event) => {
  const { formData } = /** @type {FormDataEvent} */ (event);
  if (event.target instanceof HTMLFormElement && event.target.querySelector("[data-pick]")) carry(formData);
  nameZone(formData);
});

// After Back, a form says what the page beneath it shows, and not what was sent next. A page that is loaded
// again has autocomplete="off" for that, and keeps what was typed while it loaded.
addEventListener("pageshow", ({ persisted }) => {
  for (const form of document.querySelectorAll("form")) if (persisted && "shows" in form.dataset) form.reset();
  checkStale();
  updateLinks();
});

/**
 * Shows a running rewind's phase, and then its result.
 * @param {HTMLElement} status
 */
async function follow(status) {
  for (;;) {
    try {
      const response = await fetch(status.dataset.progress ?? "");
      /** @type {{running: boolean, state: string}} */
      const { running, state } = await response.json();
      if (!running) return location.reload();
      status.textContent = state;
    } catch {
      status.textContent = "this node cannot say how far it has got; asking again";
    }
    await new Promise((resolve) => setTimeout(resolve, pollMs));
  }
}

function start() {
  if (document.querySelector("#zoneless")) {
    const here = new URL(location.href);
    here.searchParams.set("zone", hasCookie("ebb_zone=UTC") ? "UTC" : localZone);
    location.replace(here);
  }
  checkStale();
  const status = document.querySelector("[data-progress]");
  if (status instanceof HTMLElement) follow(status);
}

// The browser may have moved to another zone since the cookie was set.
if (!hasCookie(`ebb_local_zone=${localZone}`) || ![`ebb_zone=${localZone}`, "ebb_zone=UTC"].some(hasCookie)) showTimesIn(localZone);
if (document.readyState === "loading") document.addEventListener("DOMContentLoaded", start);
else start();
