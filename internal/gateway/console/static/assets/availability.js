// The video page's card for the period in which viewers can play it.
import { formatVideoPath, getJson, sendJson, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createCard, showError, showNotice } from "./dom.js";
import { formatTime } from "./format.js";
import { createPlayer } from "./player.js";

/** @param {Api.Availability} availability */
export function describeAvailability({ state, from, until }) {
  if (state === "withdrawn") return "Withdrawn: viewers cannot play it.";
  if (state === "scheduled" && from) return `Scheduled for ${formatTime(from)}.`;
  if (!until) return "Available.";
  return `${state === "expired" ? "Expired on" : "Available until"} ${formatTime(until)}.`;
}

/** Plays a preview unless viewers can play the video. @param {Api.Video} video @param {AbortSignal} signal */
export function createVideoPlayer({ id, playback_path, availability }, signal) {
  if (!playback_path) return create("p", "card empty", "This token cannot play videos.");
  if (!availability || availability.state === "available") return createPlayer(playback_path, signal);
  const placeholder = create("div", "player");
  getJson(`${formatVideoPath(id)}/link?preview=true`, signal).then(
    (/** @type {{path: string}} */ link) => placeholder.replaceWith(createPlayer(link.path, signal)),
    (error) => placeholder.replaceWith(create("p", "card empty", `No preview: ${error.message}`)));
  return placeholder;
}

/** Returns the input and a function that reads it. An unchanged input keeps the seconds of bound. @param {string} name @param {string | undefined} bound
 * @returns {[HTMLInputElement, () => string | undefined]} */
function createBoundInput(name, bound) {
  const value = bound ? new Date(Date.parse(bound) - new Date(bound).getTimezoneOffset() * 60e3).toISOString().slice(0, 16) : "";
  const input = create("input", { type: "datetime-local", name, value });
  return [input, () => (input.value === value ? bound : input.value ? new Date(input.value).toISOString() : undefined)];
}

/** @param {Api.Video} video @param {() => void} reload */
export function createAvailabilityCard({ id, availability = { state: "available" } }, reload) {
  const path = formatVideoPath(id);
  const showResult = async (/** @type {Response} */ response) => {
    showNotice(`${id}: ${describeAvailability(await response.json())}`);
    reload();
  };
  const [from, readFrom] = createBoundInput("from", availability.from), [until, readUntil] = createBoundInput("until", availability.until);
  const form = create("form", "period", create("label", {}, "From", from), create("label", {}, "Until", until), create("button", "primary", "Set period"));
  form.onsubmit = (event) => {
    event.preventDefault();
    sendJson("PUT", `${path}/availability`, { from: readFrom(), until: readUntil() }).then(showResult, showError);
  };
  /** @param {string} label @param {string} action @param {string} question */
  const createAction = (label, action, question) => createButton(label, async () => {
    if (await askConfirmation(question, label)) await showResult(await sendRequest(`${path}/${action}`, { method: "POST" }));
  });
  return createCard("Availability", create("p", {}, describeAvailability(availability)), form, create("div", "actions",
    availability.state !== "available" && createAction("Publish now", "publish", `Let viewers play ${id} from now on?`),
    availability.state !== "withdrawn" && createAction("Withdraw", "withdraw", `Withdraw ${id}? Its running streams end within 10 s.`)));
}
