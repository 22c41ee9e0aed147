// DOM helpers. Text is only ever inserted as text nodes.
import { describeError } from "./errors.js";

/** @typedef {Node | string | false | null | undefined} Child */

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
  for (const name of node.getAttributeNames()) if (!next.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of next.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  if (node instanceof HTMLElement && next instanceof HTMLElement) node.onclick = next.onclick;
  updateChildren(node, ...next.childNodes);
}

/** @param {string} title @param {...Child} children */
export function createCard(title, ...children) {
  return create("section", "card", create("h2", {}, title), ...children);
}

/** @param {string} label @param {string} value @param {string} note @param {string} tone */
export function createStatistic(label, value, note, tone = "") {
  return create("div", `statistic ${tone}`, create("span", "muted", label), create("strong", {}, value), create("small", "muted", note));
}

/** @param {string[]} headings @param {HTMLTableRowElement[]} rows */
export function createTable(headings, rows) {
  const head = create("thead", {}, create("tr", {}, ...headings.map((heading) => create("th", {}, heading))));
  return create("div", "scroll", create("table", {}, head, create("tbody", {}, ...rows)));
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

/** Returns a button that is disabled while action runs and reports its error.
 * @param {string} label @param {() => Promise<unknown>} action @param {string} className */
export function createButton(label, action, className = "") {
  const button = create("button", { type: "button", className }, label);
  button.onclick = async () => {
    button.disabled = true;
    await action().catch(showError);
    button.disabled = false;
  };
  return button;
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

/** @param {string} question @param {string} actionLabel @param {Child} [warning] @returns {Promise<boolean>} */
export async function askConfirmation(question, actionLabel, warning) {
  const dialog = create("dialog", "card", create("p", {}, question), warning && create("p", "notice bad", warning), create("div", "actions",
    create("button", { onclick: () => dialog.close() }, "Cancel"),
    create("button", { className: "danger", onclick: () => dialog.close("confirmed") }, actionLabel)));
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
