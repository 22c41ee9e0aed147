// The video page's card for the period in which viewers can play it.
import { formatIfMatch, formatVideoPath, getJson, hasStatus, sendJson, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createCard, setChildren, showError, showNotice } from "./dom.js";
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
function createVideoPlayer({ id, playback_path, availability }, signal) {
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

/** Its writes apply only to the version and the availability that it shows.
 * @param {Api.Video} video @param {(changed: Api.Availability) => void} onChange @param {() => void} reload */
function createAvailabilityCard({ id, version, availability = { state: "available" } }, onChange, reload) {
  const path = formatVideoPath(id), conditions = { ...formatIfMatch(version), "If-Availability": JSON.stringify(availability) };
  const showResult = async (/** @type {Response} */ response) => {
    const changed = await response.json();
    showNotice(`${id}: ${describeAvailability(changed)}`);
    onChange(changed);
  };
  const showFailure = (/** @type {unknown} */ error) => {
    if (!hasStatus(error, 412)) return showError(error);
    showNotice("Someone else has changed this video or its availability. The page shows them now: check them, and try again.", "bad");
    reload();
  };
  const [from, readFrom] = createBoundInput("from", availability.from), [until, readUntil] = createBoundInput("until", availability.until);
  const form = create("form", "period", create("label", {}, "From", from), create("label", {}, "Until", until), create("button", "primary", "Set period"));
  form.onsubmit = (event) => {
    event.preventDefault();
    sendJson("PUT", `${path}/availability`, { from: readFrom(), until: readUntil() }, conditions).then(showResult, showFailure);
  };
  /** @param {string} label @param {string} action @param {string} question @param {Record<string, string>} headers */
  const createAction = (label, action, question, headers) => createButton(label, async () => {
    if (await askConfirmation(question, label)) await sendRequest(`${path}/${action}`, { method: "POST", headers }).then(showResult, showFailure);
  });
  return createCard("Availability", create("p", {}, describeAvailability(availability)), form, create("div", "actions",
    availability.state !== "available" && createAction("Publish now", "publish", `Let viewers play ${id} from now on?`, conditions),
    availability.state !== "withdrawn" && createAction("Withdraw", "withdraw", `Withdraw ${id}? Its running streams end within 10 s.`, formatIfMatch(version))));
}

/** Returns the player and the card, and a function that makes both follow a change.
 * @param {Api.Video} video @param {() => void} reload @param {AbortSignal} signal */
export function createAvailabilityViews(video, reload, signal) {
  const player = create("div", "stack"), card = create("div", "stack");
  let shown = "", isPreview = false;
  /** @type {AbortController | undefined} */
  let playback;
  /** @param {Api.Availability} availability */
  function showAvailability(availability = { state: "available" }) {
    const key = JSON.stringify([availability.state, availability.from, availability.until]), wasPreview = isPreview;
    if (key === shown) return;
    shown = key;
    isPreview = availability.state !== "available";
    setChildren(card, createAvailabilityCard({ ...video, availability }, showAvailability, reload));
    if (playback && isPreview === wasPreview) return;
    playback?.abort();
    playback = new AbortController();
    setChildren(player, createVideoPlayer({ ...video, availability }, AbortSignal.any([signal, playback.signal])));
  }
  showAvailability(video.availability);
  return { player, card, showAvailability };
}
