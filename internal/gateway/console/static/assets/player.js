// The player. It makes the admission request itself, because no HLS engine honours Retry-After.
import { ApiError } from "./api.js";
import { create, setChildren } from "./dom.js";
import { describeError } from "./errors.js";
import { loadHls, playWithHls } from "./hls_engine.js";
import { canPlayTracks, playTracks } from "./mse.js";
import { playNatively } from "./native_engine.js";
import { listAlternatives, loadTracks } from "./playlist.js";
import { checkResponse, decodingFailure, retryRequest, waitForAdmission } from "./stream.js";

const stallNoticeDelayMs = 3000;

/** @type {Record<number, string>} */
const messageByStatus = { 403: "This link has expired or is not valid.", 404: "This video has been removed." };

class Player {
  // Browsers start a video without a click only while it is muted.
  video = create("video", { controls: true, muted: true, playsInline: true });
  menus = create("div", "player-menus");
  notices = create("div", { className: "player-notices", role: "status" });
  message = create("div", { className: "player-message", role: "status" });
  element = create("div", "player", this.video, create("div", "player-top", this.notices, this.menus), this.message);

  /** @param {string} playbackPath @param {AbortSignal} signal */
  constructor(playbackPath, signal) {
    this.playbackPath = playbackPath;
    this.signal = signal;
    // A stream that is loaded again continues as the viewer left it.
    this.video.onplay = this.video.onpause = () => this.video.error || (this.video.autoplay = !this.video.paused);
    this.video.onerror = () => this.video.dataset.engine === "native" || this.showMessage(decodingFailure);
    this.reportStalls();
  }

  showMessage = (/** @type {string} */ text) => setChildren(this.message, text);

  reportStalls() {
    const notice = create("div", {}, "Waiting for the network…");
    let timer = 0;
    for (const type of ["waiting", "canplay", "playing", "emptied"]) {
      this.video.addEventListener(type, () => {
        clearTimeout(timer);
        if (type === "waiting") timer = setTimeout(() => this.notices.append(notice), stallNoticeDelayMs);
        else notice.remove();
      });
    }
  }

  /** Plays one stream, and says why if it ends early. */
  async run() {
    const controller = new AbortController();
    this.video.autoplay = true;
    try {
      await this.playStream(AbortSignal.any([this.signal, controller.signal]));
    } catch (error) {
      controller.abort();
      this.video.removeAttribute("src");
      this.video.load();
      setChildren(this.menus);
      setChildren(this.notices);
      await this.showFailure(error);
    }
  }

  /** A segment is refused alike after a delete, a purge and an expiry. The playback path tells them apart.
   * @param {unknown} error */
  async showFailure(error) {
    if (!(error instanceof ApiError)) return this.showMessage(describeError(error));
    await retryRequest((signal) => fetch(this.playbackPath, { method: "HEAD", signal }).then(checkResponse), this.signal).then(
      () => setChildren(this.message, "This stream has expired, or its version has been removed.", create("button", { className: "primary", onclick: () => this.run() }, "Play again")),
      async (cause) => this.showMessage((cause.status === 403 && await this.describeUnavailability()) || (messageByStatus[cause.status] ?? describeError(cause))));
  }

  /** Returns "" unless the link is valid, and the video is outside its period or withdrawn. Only a body tells that. */
  async describeUnavailability() {
    const refusal = await fetch(this.playbackPath, { signal: this.signal }).then((response) => response.text(), () => "");
    const [state] = /is (not available yet|no longer available)/.exec(refusal) ?? [];
    return state ? `This video ${state}.` : "";
  }

  /** Rejects on a fatal error. @param {AbortSignal} signal */
  async playStream(signal) {
    const { video } = this;
    this.showMessage("");
    const [Hls, playlist] = await Promise.all([loadHls(), waitForAdmission(this.playbackPath, this.showMessage, signal)]);
    this.showMessage("");
    // The playback path of a package without HLS playlists returns its MPD.
    if (playlist.text.trimStart().startsWith("<")) throw new Error("This video needs a DASH player.");
    if (Hls?.isSupported()) {
      video.dataset.engine = "hls.js";
      return playWithHls(Hls, video, playlist, this.menus, signal);
    }
    const tracks = await loadTracks(playlist, signal);
    if (canPlayTracks(tracks)) {
      video.dataset.engine = "built-in";
      this.showLimitations(listAlternatives(playlist));
      return playTracks(video, tracks, signal);
    }
    if (tracks.every((track) => track.init && track.codecs) && "MediaSource" in window) throw new Error("This browser lacks a codec that the video needs.");
    if (!video.canPlayType("application/vnd.apple.mpegurl")) throw new Error("This video needs a browser with built-in HLS, or a vodstore build with hls.js.");
    video.dataset.engine = "native";
    if (!("audioTracks" in video)) this.showLimitations(listAlternatives(playlist)); // Safari has its own menus.
    return playNatively(video, playlist.url, tracks, this.showMessage, signal);
  }

  /** @param {string[]} alternatives what the engine cannot select */
  showLimitations(alternatives) {
    if (alternatives.length === 0) return;
    const notice = create("div", {}, `This video has ${alternatives.join(" and ")}, which only a vodstore build with hls.js can select.`,
      create("button", { className: "quiet", onclick: () => notice.remove() }, "Dismiss"));
    this.notices.append(notice);
  }
}

/** @param {string} playbackPath @param {AbortSignal} signal */
export function createPlayer(playbackPath, signal) {
  const player = new Player(playbackPath, signal);
  player.run();
  return player.element;
}
