// Playback with hls.js.
import { ApiError } from "./api.js";
import { create } from "./dom.js";
import { isTemporary } from "./errors.js";
import { decodingFailure } from "./stream.js";

/** @typedef {import("./stream.js").Playlist} Playlist */

const maxUnparsableCount = 3;

/** Returns the error of a response that no retry would change. @param {{code?: number}} [response] */
function findRefusal({ code = 0 } = {}) {
  const error = new ApiError(code, "");
  return code >= 400 && !isTemporary(error) ? error : undefined;
}

/** By default hls.js gives up after about 30 s without a network. @type {import("hls.js").RetryConfig} */
const endlessRetry = {
  maxNumRetry: Infinity, retryDelayMs: 500, maxRetryDelayMs: 2000,
  shouldRetry: (_config, _count, _isTimeout, response) => !findRefusal(response),
};

/** @type {Promise<unknown> | undefined} */
let hlsLoaded;

/** Resolves with hls.js, or with undefined if this build has not embedded it. */
export async function loadHls() {
  await (hlsLoaded ??= new Promise((resolve) => document.head.append(create("script", { src: "/assets/hls.min.js", onload: resolve, onerror: resolve }))));
  return window.Hls;
}

/** @param {NonNullable<Window["Hls"]>} Hls @param {HTMLVideoElement} video @param {Playlist} playlist @param {HTMLElement} menus
 * @param {AbortSignal} signal @returns {Promise<void>} rejects on a fatal error */
export function playWithHls(Hls, video, playlist, menus, signal) {
  // hls.js stops retrying while the browser is offline, although a local gateway is reachable then.
  Object.defineProperty(navigator, "onLine", { value: true });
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
  /** @type {string | undefined} */
  let initialAudioName;
  /** A video has one variant for each audio group. @param {string | undefined} uri is undefined for Auto */
  const selectQuality = (uri) => {
    const audioName = hls.audioTracks[hls.audioTrack]?.name;
    const hasAudio = (/** @type {import("hls.js").Level} */ level) => hls.allAudioTracks.some((track) => track.name === audioName && level.hasAudioGroup(track.groupId));
    if (!uri && audioName !== (initialAudioName ?? audioName) && !hls.levels.every(hasAudio)) return; // See selectAudio.
    const index = hls.levels.findIndex((level) => level.uri === uri && hasAudio(level));
    hls.currentLevel = index >= 0 ? index : hls.levels.findIndex((level) => level.uri === uri);
  };
  hls.on(Hls.Events.MANIFEST_PARSED, (_, { levels }) => {
    const videos = levels.filter((level, index) => levels.findIndex(({ uri }) => uri === level.uri) === index);
    const names = videos.map((level) => (level.height ? `${level.height}p` : `${Math.round(level.bitrate / 1000)} kbit/s`));
    if (videos.length > 1) addMenu("Quality", ["Auto", ...names], 0, (index) => selectQuality(videos[index - 1]?.uri));
  });
  const selectAudio = (/** @type {string} */ name) => {
    if (hls.setAudioOption({ name })) return;
    // Only another variant has this track. Adaptive switching would leave it on a slow network, and change the audio back.
    const variantIndex = hls.loadLevel;
    hls.loadLevel = variantIndex;
    hls.startLevel = variantIndex; // hls.js may load from this variant when it has recreated the buffers.
    // The track has another codec. Chromium stalls after that switch unless its buffers are recreated.
    const wasPlaying = !video.paused;
    hls.recoverMediaError();
    if (wasPlaying) video.play().catch(() => {});
  };
  hls.on(Hls.Events.AUDIO_TRACK_SWITCHED, (_, selected) => {
    initialAudioName ??= selected.name;
    // audioTracks would list only the tracks with the current codec. A ladder repeats each name.
    const names = [...new Set(hls.allAudioTracks.map((track) => track.name))];
    if (names.length > 1) addMenu("Audio", names, names.indexOf(selected.name), (index) => selectAudio(names[index]));
  });
  hls.attachMedia(video);
  hls.loadSource(playlist.url);
  let unparsableCount = 0;
  return new Promise((_, reject) => hls.on(Hls.Events.ERROR, (__, { fatal, details, response }) => {
    // With endlessRetry, hls.js reports neither a refusal nor a video of only unparsable segments as fatal.
    const refusal = findRefusal(response);
    const isUnparsable = details === Hls.ErrorDetails.FRAG_PARSING_ERROR && video.readyState === HTMLMediaElement.HAVE_NOTHING &&
      ++unparsableCount >= Math.min(maxUnparsableCount, hls.latestLevelDetails?.fragments.length ?? 1);
    if (refusal || fatal || isUnparsable) reject(refusal ?? new Error(decodingFailure));
  }));
}
