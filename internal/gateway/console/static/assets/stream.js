// A player's own requests, which outlast outages of the network.
import { ApiError } from "./api.js";
import { sleep } from "./dom.js";
import { isTemporary } from "./errors.js";

/** @typedef {{text: string, url: string}} Playlist */

const maxRetryDelayMs = 2000, attemptTimeoutMs = 60000;

export const decodingFailure = "This browser cannot play the video.";
export const reconnectionMessage = "The connection was lost. Reconnecting…";

/** Calls attempt until it succeeds or fails for good.
 * @template Result @param {(signal: AbortSignal) => Promise<Result>} attempt @param {AbortSignal} signal @param {() => void} [onRetry] */
export async function retryRequest(attempt, signal, onRetry) {
  for (let failureCount = 1; ; failureCount++) {
    try {
      return await attempt(AbortSignal.any([signal, AbortSignal.timeout(attemptTimeoutMs)]));
    } catch (error) {
      if (signal.aborted || !isTemporary(error)) throw error;
      onRetry?.();
      await sleep(Math.min(250 * 2 ** failureCount, maxRetryDelayMs));
    }
  }
}

/** Rejects with an ApiError unless the response is a success. @param {Response} response */
export async function checkResponse(response) {
  if (!response.ok) throw new ApiError(response.status, await response.text());
  return response;
}

/** @param {Response} response @returns {Promise<Playlist>} */
export async function readPlaylist(response) {
  return { text: await (await checkResponse(response)).text(), url: response.url };
}

/** Starts a stream, waiting as long as Retry-After asks.
 * @param {string} playbackPath @param {(text: string) => void} onWait @param {AbortSignal} signal */
export async function waitForAdmission(playbackPath, onWait, signal) {
  for (;;) {
    const result = await retryRequest(async (attemptSignal) => {
      const response = await fetch(playbackPath, { signal: attemptSignal });
      return response.status === 503 ? Number(response.headers.get("Retry-After")) || 2 : readPlaylist(response);
    }, signal, () => onWait(reconnectionMessage));
    if (typeof result !== "number") return result;
    // The random part keeps refused viewers from returning together.
    for (let remaining = result * (1 + Math.random() / 4); remaining > 0 && !signal.aborted; remaining--) {
      onWait(`The service is busy. Trying again in ${Math.ceil(remaining)} s.`);
      await sleep(1000 * Math.min(remaining, 1));
    }
  }
}
