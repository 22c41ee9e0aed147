// The page of the late segments and refused starts of all gateways.
import { getJson } from "./api.js";
import { create, createNodeLink, createRow, createVideoLink, createWrappingTable, joinChildren, updateChildren } from "./dom.js";
import { formatLatency, formatNumber, formatTime } from "./format.js";
import { startPolling } from "./polling.js";

/**
 * @typedef {{ time: string, kind: keyof labelByKind, gateway: string, video_id: string, session?: string, stream?: string, resource?: string,
 *   buffer_seconds: number, seconds: number, cause: string, servers?: { node: string }[] }} Delay
 * @typedef {{ delays: Delay[], match_count: number, complete_since: string, unreachable_gateways?: string[] }} DelayList
 */
const labelByKind = { stall: "Stall", slow: "Slow", reported: "Reported stall", start: "Start" };

/** @param {Delay} delay */
function createDelayRow(delay) {
  const [name, viewer] = delay.session ? ["session", delay.session] : ["stream", delay.stream];
  return createRow(formatTime(delay.time), create("span", delay.kind === "stall" ? "badge down" : "badge", labelByKind[delay.kind]),
    create("span", {}, createVideoLink(delay.video_id), create("span", "muted", ` ${delay.resource ?? ""}`)),
    viewer ? create("a", { href: `#/delays/${new URLSearchParams({ [name]: viewer })}` }, viewer) : "–",
    create("span", "names", formatLatency(delay.seconds), create("span", "muted", ` on ${delay.gateway}, with ${delay.buffer_seconds.toFixed(1)} s buffered`)),
    create("span", "names", `${delay.cause} `, ...joinChildren((delay.servers ?? []).map(({ node }) => createNodeLink(node)), ", ")));
}

/** @param {DelayList} list */
function createList({ delays, match_count: matchCount, complete_since: completeSince, unreachable_gateways: unreachable }) {
  return [
    create("div", { className: "notice warning", hidden: !unreachable }, `No answer from ${unreachable?.join(", ")}.`),
    delays.length > 0 ? createWrappingTable(["Time", "Kind", "Video", "Viewer", "Took", "Cause"], delays.map(createDelayRow)) : create("p", "empty", "No request matches."),
    create("p", "muted", `The newest ${delays.length} of ${formatNumber(matchCount)}. The record is complete from ${formatTime(completeSince)}.`),
  ];
}

/** @param {URLSearchParams} query */
function createFilter(query) {
  const createInput = (/** @type {string} */ name, /** @type {string} */ label) =>
    create("input", { type: "search", name, placeholder: label, ariaLabel: label, value: query.get(name) ?? "" });
  const kinds = create("select", { name: "kind", ariaLabel: "Kind" }, ...Object.entries({ "": "All kinds", ...labelByKind }).map(([value, label]) =>
    create("option", { value, selected: value === query.get("kind") }, label)));
  const fields = [createInput("session", "CMCD session"), createInput("stream", "Stream"), createInput("id", "Video ID"), kinds];
  const form = create("form", "actions", ...fields, create("button", "primary", "Find"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = `#/delays/${new URLSearchParams(fields.map(({ name, value }) => [name, value.trim()]).filter(([, value]) => value))}`;
  };
  return form;
}

/** @param {string} selection is a query string @param {AbortSignal} signal */
export function createDelayPage(selection, signal) {
  const card = create("section", "card", create("p", "empty", "Loading…")), query = new URLSearchParams(selection);
  startPolling(card, async () => updateChildren(card, ...createList(await getJson(`/v1/delays?${query}`, signal))), 10_000, signal);
  return create("div", "stack", create("div", "title", create("h1", {}, "Delays"), create("span", "muted", "Late segments and refused starts, and where their time went.")),
    createFilter(query), card);
}
