// The player. It makes the admission request itself, because no HLS engine honours Retry-After.
import { ApiError, hasStatus } from "./api.js";
import { create, sleep } from "./dom.js";
import { describeError } from "./errors.js";
import { canPlayTracks, playTracks } from "./mse.js";
import { loadTracks } from "./playlist.js";

/** @typedef {{text: string, url: string}} Playlist */

const decodingFailure = "This browser cannot play the video.";

/** By default hls.js gives up after about 30 s without a network. @type {import("hls.js").RetryConfig} */
const endlessRetry = {
  maxNumRetry: Infinity, retryDelayMs: 500, maxRetryDelayMs: 2000,
  shouldRetry: (_config, _count, _isTimeout, response) => !response?.code || response.code >= 500,
};

/** @type {Promise<unknown> | undefined} */
let hlsLoaded;

/** Resolves with hls.js, or with undefined if this build has not embedded it. */
async function loadHls() {
  await (hlsLoaded ??= new Promise((resolve) => document.head.append(create("script", { src: "/assets/hls.min.js", onload: resolve, onerror: resolve }))));
  return window.Hls;
}

/** @param {string} playbackPath @param {(text: string) => void} showMessage @param {AbortSignal} signal @returns {Promise<Playlist>} */
async function waitForAdmission(playbackPath, showMessage, signal) {
  for (;;) {
    const response = await fetch(playbackPath, { signal });
    const text = await response.text();
    if (response.ok) return { text, url: response.url };
    if (response.status !== 503) throw new ApiError(response.status, text);
    // The random part keeps refused viewers from returning together.
    const delaySeconds = (Number(response.headers.get("Retry-After")) || 2) * (1 + Math.random() / 4);
    for (let remaining = delaySeconds; remaining > 0 && !signal.aborted; remaining--) {
      showMessage(`The service is busy. Trying again in ${Math.ceil(remaining)} s.`);
      await sleep(1000 * Math.min(remaining, 1));
    }
  }
}

/** @param {NonNullable<Window["Hls"]>} Hls @param {HTMLVideoElement} video @param {Playlist} playlist @param {HTMLElement} menus
 * @param {AbortSignal} signal @returns {Promise<void>} rejects on a fatal error */
function playWithHls(Hls, video, playlist, menus, signal) {
  // A second request for the multivariant playlist would start a second stream.
  class AdmittedLoader extends Hls.DefaultConfig.loader {
    /** @type {import("hls.js").Loader<import("hls.js").LoaderContext>["load"]} */
    load = (context, config, callbacks) => context.type === "manifest" ?
      queueMicrotask(() => callbacks.onSuccess({ url: playlist.url, data: playlist.text }, this.stats, context, null)) : super.load(context, config, callbacks);
  }
  const loadPolicy = { default: { ...Hls.DefaultConfig.fragLoadPolicy.default, timeoutRetry: endlessRetry, errorRetry: endlessRetry } };
  const hls = new Hls({
    cmcd: {}, fragLoadPolicy: loadPolicy, playlistLoadPolicy: loadPolicy,
    pLoader: /** @type {import("hls.js").PlaylistLoaderConstructor} */ (/** @type {unknown} */ (AdmittedLoader)),
  });
  signal.addEventListener("abort", () => hls.destroy());
  /** @param {string} label @param {string[]} names @param {number} selectedIndex @param {(index: number) => void} onSelect */
  const addMenu = (label, names, selectedIndex, onSelect) => {
    const menu = create("select", { ariaLabel: label, name: label, onchange: () => onSelect(menu.selectedIndex) },
      ...names.map((name, index) => create("option", { selected: index === selectedIndex }, name)));
    menus.querySelector(`[name=${label}]`)?.remove();
    menus.append(menu);
  };
  hls.on(Hls.Events.MANIFEST_PARSED, (_, { levels }) => new Set(levels.map((level) => level.uri)).size > 1 && addMenu("Quality",
    ["Auto", ...levels.map((level) => (level.height ? `${level.height}p` : `${Math.round(level.bitrate / 1000)} kbit/s`))], 0, (index) => (hls.currentLevel = index - 1)));
  const selectAudio = (/** @type {string} */ name) => {
    if (hls.setAudioOption({ name })) return;
    // Only another variant has this track. Adaptive switching would leave it on a slow network, and change the audio back.
    const variantIndex = hls.loadLevel;
    hls.loadLevel = variantIndex;
    // The track has another codec. Chromium stalls after that switch unless its buffers are recreated.
    const wasPlaying = !video.paused;
    hls.recoverMediaError();
    if (wasPlaying) video.play().catch(() => {});
  };
  hls.on(Hls.Events.AUDIO_TRACK_SWITCHED, (_, selected) => {
    // audioTracks would list only the tracks with the current codec. A ladder repeats each name.
    const names = [...new Set(hls.allAudioTracks.map((track) => track.name))];
    if (names.length > 1) addMenu("Audio", names, names.indexOf(selected.name), (index) => selectAudio(names[index]));
  });
  hls.attachMedia(video);
  hls.loadSource(playlist.url);
  return new Promise((_, reject) => hls.on(Hls.Events.ERROR, (__, { fatal, response }) => {
    if (fatal) reject(response?.code && response.code >= 400 ? new ApiError(response.code, "") : new Error(decodingFailure));
  }));
}

/** @param {unknown} error */
function describePlaybackError(error) {
  if (hasStatus(error, 403)) return "This link has expired or is not valid.";
  return hasStatus(error, 404) ? "This video has been removed." : describeError(error);
}

/** @param {string} playbackPath @param {AbortSignal} signal */
export function createPlayer(playbackPath, signal) {
  // Browsers start a video without a click only while it is muted.
  const video = create("video", { controls: true, autoplay: true, muted: true, playsInline: true });
  const message = create("div", { className: "player-message", role: "status" });
  const menus = create("div", "player-menus");
  const showMessage = (/** @type {string} */ text) => { message.textContent = text; };
  video.onerror = () => showMessage(video.error?.code === MediaError.MEDIA_ERR_NETWORK ? "The connection was lost. Reload the page." : decodingFailure);

  async function play() {
    const [Hls, playlist] = await Promise.all([loadHls(), waitForAdmission(playbackPath, showMessage, signal)]);
    showMessage("");
    if (Hls?.isSupported()) {
      video.dataset.engine = "hls.js";
      return playWithHls(Hls, video, playlist, menus, signal);
    }
    const tracks = await loadTracks(playlist, signal);
    if (canPlayTracks(tracks)) {
      video.dataset.engine = "built-in";
      return playTracks(video, tracks, signal);
    }
    if (tracks.every((track) => track.init && track.codecs) && "MediaSource" in window) throw new Error("This browser lacks a codec that the video needs.");
    if (!video.canPlayType("application/vnd.apple.mpegurl")) throw new Error("This video needs a browser with built-in HLS, or a vodstore build with hls.js.");
    video.dataset.engine = "native";
    video.src = playlist.url;
  }
  play().catch((error) => showMessage(describePlaybackError(error)));
  return create("div", "player", video, menus, message);
}
