// DOM helpers. Text is only ever inserted as text nodes.
import { describeError } from "./errors.js";

/** @typedef {Node | string | false | null | undefined} Child */

const doubleClickMs = 500;

// These attributes come from what the user is doing, so an update keeps them.
const interactionAttributes = ["aria-disabled", "tabindex"];

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties the class name, or properties to assign
 * @param {...Child} children
 */
export function create(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  setChildren(element, ...children);
  return element;
}

/** @param {Element} element @param {...Child} children */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flatMap((child) => (child ? [child] : [])));
}

/** Is setChildren for periodic updates. It changes the existing nodes where it can, which keeps
 * focus, scroll positions, selections and clicks in progress. Of the handlers, it copies onclick.
 * @param {Element} element @param {...Child} children */
export function updateChildren(element, ...children) {
  const previous = [...element.childNodes];
  const next = children.flatMap((child) => (child ? [typeof child === "string" ? new Text(child) : child] : []));
  next.forEach((node, index) => (previous[index] ? updateNode(previous[index], node) : element.append(node)));
  for (const surplus of previous.slice(next.length)) surplus.remove();
}

/** @param {ChildNode} node @param {Node} next */
function updateNode(node, next) {
  if (node.nodeName !== next.nodeName) return node.replaceWith(next);
  if (node.nodeValue !== next.nodeValue) node.nodeValue = next.nodeValue;
  if (!(node instanceof Element && next instanceof Element)) return;
  for (const name of node.getAttributeNames()) if (!next.hasAttribute(name) && !interactionAttributes.includes(name)) node.removeAttribute(name);
  for (const { name, value } of next.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  if (node instanceof HTMLElement && next instanceof HTMLElement) node.onclick = next.onclick;
  updateChildren(node, ...next.childNodes);
}

/** @param {Child[]} children @param {string} separator */
export function joinChildren(children, separator) {
  return children.flatMap((child, index) => [index > 0 && separator, child]);
}

/** @param {string} name */
export function createNodeLink(name) {
  return create("a", { href: `#/fleet/${encodeURIComponent(name)}` }, name);
}

/** @param {string} id */
export function createVideoLink(id) {
  return create("a", { href: `#/videos/${id}` }, id);
}

/** @param {string} title @param {...Child} children */
export function createCard(title, ...children) {
  return create("section", "card", create("h2", {}, title), ...children);
}

/** @param {string} label @param {string} value @param {Child} note @param {string} tone */
export function createStatistic(label, value, note, tone = "") {
  return create("div", `statistic ${tone}`, create("span", "muted", label), create("strong", {}, value), create("small", "muted", note));
}

/** @param {string[]} headings @param {HTMLTableRowElement[]} rows */
export function createTable(headings, rows) {
  const head = create("thead", {}, create("tr", {}, ...headings.map((heading) => create("th", {}, heading))));
  return create("div", "scroll", create("table", {}, head, create("tbody", {}, ...rows)));
}

/** Is createTable for rows whose last cell must stay in view: where they do not fit, they wrap.
 * @param {string[]} headings @param {HTMLTableRowElement[]} rows */
export function createWrappingTable(headings, rows) {
  for (const cell of rows.flatMap((row) => [...row.cells].slice(1))) cell.dataset.heading = headings[cell.cellIndex];
  return create("div", "wrapping", createTable(headings, rows));
}

/** @param {...Child} cells */
export function createRow(...cells) {
  return create("tr", {}, ...cells.map((cell) => create("td", {}, cell)));
}

/** @param {[string, Child][]} entries */
export function createDefinitions(entries) {
  return create("dl", {}, ...entries.flatMap(([term, value]) => [create("dt", {}, term), create("dd", {}, value)]));
}

/** @param {string} state */
export function createBadge(state) {
  return create("span", `badge ${state}`, state);
}

/** The last accepted click of each button. @type {WeakMap<EventTarget, {time: number, rowText: string | null | undefined}>} */
const lastClicks = new WeakMap();

/** Refuses the rest of a double click, or a repeated key, if updateChildren has given the button the next row meanwhile. @param {MouseEvent} event */
function acceptClick({ currentTarget, detail }) {
  if (!(currentTarget instanceof Element)) return true;
  const click = { time: performance.now(), rowText: currentTarget.closest("tr")?.textContent }, last = lastClicks.get(currentTarget);
  if (last && last.rowText !== click.rowText && (detail > 1 || click.time - last.time < doubleClickMs)) return false;
  lastClicks.set(currentTarget, click);
  return true;
}

/** Returns a button that ignores clicks while action runs and reports its error. A disabled button would lose the focus.
 * @param {string} label @param {() => Promise<unknown>} action @param {string} className */
export function createButton(label, action, className = "") {
  const onclick = async (/** @type {MouseEvent} */ event) => {
    const button = /** @type {HTMLButtonElement} */ (event.currentTarget);
    if (button.ariaDisabled || !acceptClick(event)) return;
    button.ariaDisabled = "true";
    await action().catch(showError);
    button.ariaDisabled = null;
  };
  return create("button", { type: "button", className, onclick }, label);
}

/** Stands in for content that could not be loaded. @param {unknown} error @param {() => void} retry */
export function createFailure(error, retry) {
  return create("div", "empty bad failure", describeError(error), create("button", { onclick: retry }, "Try again"));
}

/** @param {string} text @param {string} tone */
export function showNotice(text, tone = "good") {
  const notice = create("div", { className: `notice toast ${tone}`, role: "status" }, text);
  document.querySelector(".toast")?.remove();
  document.body.append(notice);
  setTimeout(() => notice.remove(), 8000);
}

/** @param {unknown} error */
export function showError(error) {
  if (!(error instanceof DOMException && error.name === "AbortError")) showNotice(describeError(error), "bad");
}

/** @param {string} question @param {string} actionLabel
 * @param {{details?: Child, className?: string}} options className is that of the action's button @returns {Promise<boolean>} */
export async function askConfirmation(question, actionLabel, { details, className = "danger" } = {}) {
  const dialog = create("dialog", { className: "card", ariaLabel: question }, create("p", {}, question), details, create("div", "actions",
    create("button", { onclick: () => dialog.close() }, "Cancel"),
    create("button", { className, onclick: () => dialog.close("confirmed") }, actionLabel)));
  document.body.append(dialog);
  dialog.showModal();
  // Leaving the page declines.
  const controller = new AbortController();
  await Promise.any([waitForEvent(dialog, "close"), waitForEvent(window, "hashchange", controller.signal), waitForEvent(window, "tokenchange", controller.signal)]);
  controller.abort();
  dialog.remove();
  return dialog.returnValue === "confirmed";
}

/** Rejects when signal aborts. @param {EventTarget} target @param {string} type @param {AbortSignal} [signal] */
export function waitForEvent(target, type, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", () => reject(signal.reason));
    target.addEventListener(type, resolve, { once: true, signal });
  });
}

/** Rejects when signal aborts. @param {number} milliseconds @param {AbortSignal} [signal] */
export function sleep(milliseconds, signal) {
  const timer = new EventTarget();
  setTimeout(() => timer.dispatchEvent(new Event("timeout")), milliseconds);
  return waitForEvent(timer, "timeout", signal);
}
