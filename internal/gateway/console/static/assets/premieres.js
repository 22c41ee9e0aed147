// Announced premieres: the video page's form, and the overview's list.
import { formatVideoPath, getJson, getJsonUnless, sendJson, sendRequest } from "./api.js";
import { create, createWrappingTable, createButton, createCard, createRow, createVideoLink, showError, showNotice, updateChildren } from "./dom.js";
import { formatCount, formatNumber, formatTime } from "./format.js";
import { health } from "./health.js";
import { startPolling } from "./polling.js";

const maxListedCount = 100, refreshIntervalMs = 5000;
const unknownText = "Unknown while the catalog is unavailable.";
const headings = ["Start", "Ramp", "Viewers", ""];

/** @param {Api.Premiere} premiere @param {() => Promise<unknown>} reload */
function createPremiereCells({ video_id: id, starts_at, ramp_seconds, expected_viewers }, reload) {
  return [formatTime(starts_at), `${formatNumber(ramp_seconds / 60)} min`, formatNumber(expected_viewers),
    createButton("Cancel", async () => {
      const path = `${formatVideoPath(id)}/premiere`;
      /** @type {Api.Premiere} */
      const current = await getJson(path);
      if (current.starts_at !== starts_at || current.ramp_seconds !== ramp_seconds || current.expected_viewers !== expected_viewers) {
        await reload();
        throw new Error(`Someone else has changed the premiere of ${id}, so it was not cancelled.`);
      }
      await sendRequest(path, { method: "DELETE" });
      showNotice(`Cancelled the premiere of ${id}.`);
      await reload();
    }, "quiet")];
}

/** Returns a card that is hidden without premieres. @param {AbortSignal} signal */
export function createPremiereList(signal) {
  const content = create("div", "stack"), card = createCard("Announced premieres", content);
  async function reload() {
    if (health.catalog_unavailable) return updateChildren(content, create("span", "muted", unknownText));
    /** @type {{premieres: Api.Premiere[]}} */
    const { premieres } = await getJson(`/v1/premieres?limit=${maxListedCount}`, signal);
    premieres.sort((a, b) => Date.parse(a.starts_at) - Date.parse(b.starts_at));
    card.hidden = premieres.length === 0;
    updateChildren(content, createWrappingTable(["Video", ...headings], premieres.map((premiere) => createRow(createVideoLink(premiere.video_id), ...createPremiereCells(premiere, reload)))),
      premieres.length === maxListedCount && create("span", "muted", "There may be more; “vodstore premieres” prints all."));
  }
  card.hidden = true;
  startPolling(card, reload, refreshIntervalMs, signal);
  return card;
}

/** @param {string} id @param {AbortSignal} signal */
export function createPremiereCard(id, signal) {
  const path = `${formatVideoPath(id)}/premiere`, announced = create("div", "announced");
  async function reload() {
    if (health.catalog_unavailable) return updateChildren(announced, create("span", "muted", unknownText));
    /** @type {Api.Premiere | undefined} */
    const premiere = await getJsonUnless(path, 404, signal);
    updateChildren(announced, premiere ? createWrappingTable(headings, [createRow(...createPremiereCells(premiere, reload))]) : create("span", "muted", "None is announced."));
  }
  const inOneHour = new Date(Date.now() + 3600e3 - new Date().getTimezoneOffset() * 60e3);
  const start = create("input", { type: "datetime-local", required: true, value: inOneHour.toISOString().slice(0, 16) });
  const viewers = create("input", { type: "number", name: "viewers", required: true, min: "1", value: "1000" });
  const ramp = create("input", { type: "number", required: true, min: "1", value: "10" });
  const form = create("form", "premiere", create("label", {}, "Start", start), create("label", {}, "Viewers", viewers),
    create("label", {}, "Ramp (min)", ramp), create("button", "primary", "Announce"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const premiere = { starts_at: new Date(start.value).toISOString(), ramp_seconds: 60 * ramp.valueAsNumber, expected_viewers: viewers.valueAsNumber };
    if (Date.parse(premiere.starts_at) + 1000 * premiere.ramp_seconds < Date.now()) return showNotice("That premiere would be over. Choose a later start.", "bad");
    sendJson("PUT", path, premiere).then(reload).then(() => {
      announced.scrollIntoView({ block: "nearest" });
      showNotice(`Announced ${formatCount(premiere.expected_viewers, "viewer")} from ${formatTime(premiere.starts_at)}.`);
    }, showError);
  };
  startPolling(announced, reload, refreshIntervalMs, signal);
  return createCard("Premiere", announced, form);
}
