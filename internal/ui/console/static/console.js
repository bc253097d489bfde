// The console's pages are whole without this script, which saves round trips. A page may still be
// arriving when it runs, so it listens on the document. It never makes markup from text.

const pollMs = 500;
const localZone = Intl.DateTimeFormat().resolvedOptions().timeZone;
const shownZone = document.documentElement.dataset.zone;

/** @param {string} zone */
function showTimesIn(zone) {
  document.cookie = `ebb_zone=${zone}; path=/console/; max-age=31536000; samesite=lax`;
  if (zone !== shownZone && hasZone()) location.reload();
}

function hasZone() {
  return /(^|; )ebb_zone=/.test(document.cookie);
}

/**
 * Makes a link's moment the one picked, on this page and in the links to the others.
 * @param {HTMLElement | SVGElement} link
 */
function pick(link) {
  const { at = "", exact = "", x = "", tag } = link.dataset;
  field("#moment").value = exact;
  if (tag !== undefined) field("#tag").value = tag;
  document.querySelector("#cursor")?.setAttribute("x", x);
  document.querySelector("#cursor")?.removeAttribute("visibility");

  /** @param {string} address */
  const picked = (address) => {
    const url = new URL(address, location.href);
    url.searchParams.set("at", at);
    url.searchParams.set("tag", field("#tag").value);
    return url.href;
  };
  history.replaceState(null, "", picked(link.getAttribute("href") ?? ""));
  for (const tab of document.querySelectorAll("a[data-carries]")) {
    tab.setAttribute("href", picked(tab.getAttribute("href") ?? ""));
  }
}

/** @param {string} selector */
function field(selector) {
  return /** @type {HTMLInputElement} */ (document.querySelector(selector));
}

/** @type {Record<string, (control: HTMLElement) => unknown>} */
const actions = {
  zone: () => showTimesIn(shownZone === "UTC" ? localZone : "UTC"),
  back: () => history.back(),
  prefix(button) {
    const label = /** @type {HTMLElement} */ (button.previousElementSibling?.cloneNode(true));
    const input = /** @type {HTMLInputElement} */ (label.querySelector("input"));
    input.value = "";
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
  // Confirming starts the plan that was previewed, so it must not seem to start an edited one.
  if (target.closest("#plan")) {
    document.querySelector(".confirm button")?.setAttribute("disabled", "");
    document.querySelector("#stale")?.removeAttribute("hidden");
  }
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
  const status = document.querySelector("[data-progress]");
  if (status instanceof HTMLElement) follow(status);
}

if (!hasZone()) showTimesIn(localZone);
if (document.readyState === "loading") document.addEventListener("DOMContentLoaded", start);
else start();
