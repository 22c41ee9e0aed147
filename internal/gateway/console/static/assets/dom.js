// DOM helpers. Text is only ever inserted as text nodes.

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
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {unknown} error */
export function showError(error) {
  if (!(error instanceof DOMException && error.name === "AbortError")) showNotice(describeError(error), "bad");
}

/** @param {string} question @param {string} actionLabel @returns {Promise<boolean>} */
export function askConfirmation(question, actionLabel) {
  const dialog = create("dialog", "card", create("p", {}, question), create("div", "actions",
    create("button", { onclick: () => dialog.close() }, "Cancel"),
    create("button", { className: "danger", onclick: () => dialog.close("confirmed") }, actionLabel)));
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "confirmed");
    };
  });
}

/** @param {number} milliseconds @returns {Promise<void>} */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Calls update repeatedly until signal aborts, and shows its latest error in a notice.
 * @param {() => Promise<void>} update @param {number} intervalMs @param {AbortSignal} signal */
export function startPolling(update, intervalMs, signal) {
  const notice = create("div", { className: "notice bad", hidden: true, role: "alert" });
  (async () => {
    for (; !signal.aborted; await sleep(intervalMs)) {
      if (document.hidden) continue;
      notice.textContent = await update().then(() => "", (error) => `Not up to date: ${describeError(error)}`);
      notice.hidden = !notice.textContent;
    }
  })();
  return notice;
}
