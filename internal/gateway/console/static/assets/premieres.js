// Announced premieres: the video page's form, and the overview's list.
import { formatVideoPath, getJson, hasStatus, sendRequest } from "./api.js";
import { create, createButton, createCard, createRow, createTable, setChildren, showError, showNotice } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";

const maxListedCount = 100;

/** @param {Api.Premiere[]} premieres @param {() => Promise<unknown>} reload */
function createPremiereTable(premieres, reload) {
  return createTable(["Video", "Start", "Ramp", "Viewers", ""], premieres.map(({ video_id: id, starts_at, ramp_seconds, expected_viewers }) =>
    createRow(create("a", { href: `#/videos/${id}` }, id), formatTime(starts_at), `${formatNumber(ramp_seconds / 60)} min`, formatNumber(expected_viewers),
      createButton("Cancel", async () => {
        await sendRequest(`${formatVideoPath(id)}/premiere`, { method: "DELETE" });
        showNotice(`Cancelled the premiere of ${id}.`);
        await reload();
      }, "quiet"))));
}

/** Returns a card that is hidden without premieres. @param {AbortSignal} signal */
export function createPremiereList(signal) {
  const content = create("div", "stack"), card = createCard("Announced premieres", content);
  async function reload() {
    /** @type {{premieres: Api.Premiere[]}} */
    const { premieres } = await getJson(`/v1/premieres?limit=${maxListedCount}`, signal);
    card.hidden = premieres.length === 0;
    setChildren(content, createPremiereTable(premieres.sort((a, b) => Date.parse(a.starts_at) - Date.parse(b.starts_at)), reload),
      premieres.length === maxListedCount && create("span", "muted", "There may be more; “vodstore premieres” prints all."));
  }
  card.hidden = true;
  reload().catch(showError);
  return card;
}

/** @param {string} id @param {AbortSignal} signal */
export function createPremiereCard(id, signal) {
  const path = `${formatVideoPath(id)}/premiere`, announced = create("div");
  async function reload() {
    /** @type {Api.Premiere | null} */
    const premiere = await getJson(path, signal).catch((error) => (hasStatus(error, 404) ? null : Promise.reject(error)));
    setChildren(announced, premiere ? createPremiereTable([premiere], reload) : create("span", "muted", "None is announced."));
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
    sendRequest(path, { method: "PUT", headers: { "Content-Type": "application/json" }, body: JSON.stringify(premiere) }).then(reload)
      .then(() => showNotice(`Announced ${formatNumber(premiere.expected_viewers)} viewers from ${formatTime(premiere.starts_at)}.`), showError);
  };
  reload().catch(showError);
  return createCard("Premiere", announced, form);
}
