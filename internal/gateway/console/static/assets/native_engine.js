// Playback with the browser's own HLS support.
import { waitForEvent } from "./dom.js";
import { checkResponse, decodingFailure, reconnectionMessage, retryRequest, waitForAdmission } from "./stream.js";

const maxFailureCount = 3, minProgressSeconds = 1, probedSeconds = 20;

/** Waits until the segments from position can be loaded.
 * @param {import("./playlist.js").Track[]} tracks @param {number} position @param {() => void} onRetry @param {AbortSignal} signal */
async function waitForSegments(tracks, position, onRetry, signal) {
  for (const { url } of tracks.flatMap((track) => track.segments).filter(({ start, end }) => end > position && start < position + probedSeconds)) {
    await retryRequest((attemptSignal) => fetch(url, { headers: { Range: "bytes=0-0" }, cache: "no-store", signal: attemptSignal }).then(checkResponse), signal, onRetry);
  }
}

/** Rejects on a fatal error. The browser gives up after any failed request, and its error does not tell
 * that from bad media. So only repeated failures at one position, whose segments load, are fatal.
 * @param {HTMLVideoElement} video @param {string} url @param {import("./playlist.js").Track[]} tracks
 * @param {(text: string) => void} showMessage @param {AbortSignal} signal */
export async function playNatively(video, url, tracks, showMessage, signal) {
  for (let position = 0, failureCount = 0; failureCount < maxFailureCount;) {
    video.defaultPlaybackRate = video.playbackRate;
    video.src = url;
    video.currentTime = position;
    await waitForEvent(video, "error", signal);
    const failedAt = video.readyState === HTMLMediaElement.HAVE_NOTHING ? position : video.currentTime;
    failureCount = Math.abs(failedAt - position) < minProgressSeconds ? failureCount + 1 : 1;
    position = failedAt;
    const reportOutage = (text = reconnectionMessage) => {
      failureCount = 0;
      showMessage(text);
    };
    await waitForSegments(tracks, position, reportOutage, signal);
    await waitForAdmission(url, reportOutage, signal);
    showMessage("");
  }
  throw new Error(decodingFailure);
}
