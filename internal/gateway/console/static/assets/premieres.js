// Announced premieres: the video page's form, and the overview's list.
import { formatVideoPath, getJson, getJsonUnless, hasStatus, sendJson, sendRequest } from "./api.js";
import { create, createWrappingTable, createButton, createCard, createRow, createVideoLink, showError, showNotice, updateChildren } from "./dom.js";
import { formatCount, formatNumber, formatTime } from "./format.js";
import { health } from "./health.js";
import { startPolling } from "./polling.js";

const maxListedCount = 100, refreshIntervalMs = 5000;
const unknownText = "Unknown while the catalog is unavailable.";
const headings = ["Start", "Ramp", "Viewers", ""];

/** Calls write with the header that limits it to the displayed premiere.
 * @param {string} id @param {Api.Premiere | undefined} displayed @param {() => Promise<unknown>} reload
 * @param {(path: string, headers: Record<string, string>) => Promise<unknown>} write */
async function writeIfUnchanged(id, displayed, reload, write) {
  const path = `${formatVideoPath(id)}/premiere`;
  try {
    const response = await sendRequest(path, { cache: "no-store", signal: AbortSignal.timeout(15000) }).catch((error) => (hasStatus(error, 404) ? undefined : Promise.reject(error)));
    const tag = response?.headers.get("ETag")?.replace(/^W\//, ""); // A proxy that compresses makes it weak.
    if (JSON.stringify(await response?.json()) === JSON.stringify(displayed)) return await write(path, tag ? { "If-Match": tag } : { "If-None-Match": "*" });
  } catch (error) {
    if (!hasStatus(error, 412)) throw error;
  }
  await reload();
  throw new Error(`Someone else has changed the premiere of ${id}, and that change was kept.`);
}

/** @param {Api.Premiere} premiere @param {() => Promise<unknown>} reload */
function createPremiereCells(premiere, reload) {
  const { video_id: id, starts_at, ramp_seconds, expected_viewers } = premiere;
  return [formatTime(starts_at), `${formatNumber(ramp_seconds / 60)} min`, formatNumber(expected_viewers),
    createButton("Cancel", async () => {
      await writeIfUnchanged(id, premiere, reload, (path, headers) => sendRequest(path, { method: "DELETE", headers }));
      showNotice(`Cancelled the premiere of ${id}.`);
      await reload();
    }, "quiet")];
}

/** Returns a card that is hidden without premieres. @param {AbortSignal} signal */
export function createPremiereList(signal) {
  const content = create("div", "stack"), card = createCard("Announced premieres", content);
  async function reload() {
    card.hidden &&= !health.catalog_unavailable;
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
  /** @type {Api.Premiere | undefined} */
  let displayed;
  async function reload() {
    if (health.catalog_unavailable) return updateChildren(announced, create("span", "muted", unknownText));
    displayed = await getJsonUnless(path, 404, signal);
    updateChildren(announced, displayed ? createWrappingTable(headings, [createRow(...createPremiereCells(displayed, reload))]) : create("span", "muted", "None is announced."));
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
    writeIfUnchanged(id, displayed, reload, (_, headers) => sendJson("PUT", path, premiere, headers)).then(reload).then(() => {
      announced.scrollIntoView({ block: "nearest" });
      showNotice(`Announced ${formatCount(premiere.expected_viewers, "viewer")} from ${formatTime(premiere.starts_at)}.`);
    }, showError);
  };
  startPolling(announced, reload, refreshIntervalMs, signal);
  return createCard("Premiere", announced, form);
}
