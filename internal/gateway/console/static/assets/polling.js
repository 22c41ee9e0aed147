// Periodic updates, and the banner that appears when figures on the page are overdue.
import { hasStatus } from "./api.js";
import { create, setChildren } from "./dom.js";
import { describeError } from "./errors.js";
import { formatAge } from "./format.js";

// Figures are stale this long after their update was due. A gateway needs 3 s to give up on paused nodes.
const graceMs = 3500;

/** @typedef {{figures: HTMLElement, updatedAt: number, intervalMs: number, cause: string}} Poll */

/** @type {Set<Poll>} */
const polls = new Set();
const staleMessage = create("span", { role: "alert" }), staleAge = create("span");
export const staleBanner = create("div", { className: "banner bad", hidden: true }, create("p", {}, staleMessage, staleAge));

/** @param {Poll} poll */
function isStale({ figures, updatedAt, intervalMs }) {
  return figures.isConnected && !figures.hidden && Date.now() - updatedAt > intervalMs + graceMs;
}

function markStaleFigures() {
  for (const poll of polls) poll.figures.toggleAttribute("data-stale", isStale(poll));
  const [oldest] = [...polls].filter(isStale).sort((a, b) => a.updatedAt - b.updatedAt);
  staleBanner.hidden = !oldest;
  if (!oldest) return;
  // A gateway that answers other polls is waiting for another node.
  const isAnswering = [...polls].some((poll) => poll.figures.isConnected && !poll.figures.hidden && !isStale(poll));
  // Only the age changes each time, so a screen reader announces the alert once.
  const message = `Not up to date. ${oldest.cause || (isAnswering ? "A response is overdue." : "The gateway does not answer.")} `;
  if (staleMessage.textContent !== message) staleMessage.textContent = message;
  staleAge.textContent = `The figures are ${formatAge((Date.now() - oldest.updatedAt) / 1000)} old where they are dimmed.`;
}
setInterval(markStaleFigures, 250);

/** Calls update repeatedly until signal aborts.
 * @param {HTMLElement} figures what update refreshes @param {() => Promise<void>} update @param {number} intervalMs @param {AbortSignal} signal */
export function startPolling(figures, update, intervalMs, signal) {
  const poll = { figures, updatedAt: Date.now(), intervalMs, cause: "" };
  // A refusal is an answer, which no repetition changes.
  const showRefusal = (/** @type {unknown} */ error) => (hasStatus(error, 400) || hasStatus(error, 403) ? setChildren(figures, create("p", "muted", describeError(error))) : Promise.reject(error));
  const runUpdate = async () => {
    if (signal.aborted) return;
    polls.add(poll);
    if (!document.hidden) await update().catch(showRefusal).then(() => Object.assign(poll, { updatedAt: Date.now(), cause: "" }), (error) => (poll.cause = describeError(error)));
    setTimeout(runUpdate, intervalMs);
  };
  signal.addEventListener("abort", () => polls.delete(poll));
  runUpdate();
}
