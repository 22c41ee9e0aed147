// Messages for users. The API's details name fields, addresses and versions, so they are shown only where no other text could be true.
import { ApiError, redirectStatus } from "./api.js";

/** @type {Record<number, string>} */
const messageByStatus = {
  [redirectStatus]: "A proxy has redirected the request, perhaps to a login page. Reload the page.",
  401: "The token is wrong.",
  403: "This token does not allow that.",
  404: "It does not exist, or it has been deleted.",
  412: "Someone else has changed this video. Reload the page and try again.",
  413: "The file is too large for this cluster.",
  415: "This is not a supported video. Use MP4, MOV, Matroska, WebM, MPEG-TS or a tar of a package.",
};

/** @type {[RegExp, string][]} */
const messageByCause = [
  [/metadata|catalog/, "The catalog is unavailable."],
  [/controller/, "No controller answers."],
  [/storage node|fragment/, "Too few storage nodes are available."],
];

/** Reports whether the same request may succeed later. @param {unknown} error */
export function isTemporary(error) {
  return error instanceof ApiError ? error.status >= 500 || error.status === 408 || error.status === 429 : isNetworkError(error);
}

/** fetch rejects with a TypeError when a connection fails. @param {unknown} error */
function isNetworkError(error) {
  return error instanceof TypeError || (error instanceof DOMException && error.name === "TimeoutError");
}

/** @param {unknown} error */
export function describeError(error) {
  if (isNetworkError(error)) return "The gateway does not answer.";
  if (!(error instanceof ApiError)) return error instanceof Error ? error.message : String(error);
  if (error.isOutcomeUnknown) return "An interrupted attempt may have succeeded. Check the video before you try again.";
  if (error.isDigestMismatch) return "The file was damaged in transit, so it was not stored. Try again.";
  if (error.status === 422 || (error.status === 415 && error.message.includes("ffmpeg"))) return `This file cannot be played: ${error.message}`;
  if (error.status === 400 || error.status === 409) return `The gateway refused that: ${error.message}`;
  return messageByStatus[error.status] ?? messageByCause.find(([pattern]) => pattern.test(error.message))?.[1] ?? "The service is unavailable. Try again later.";
}
