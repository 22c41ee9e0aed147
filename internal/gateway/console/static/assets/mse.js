// The built-in player for builds without hls.js: one fMP4 variant, whose audio may be packed MP3, through Media Source Extensions.
import { sleep, waitForEvent } from "./dom.js";
import { checkResponse, retryRequest } from "./stream.js";

/** @typedef {import("./playlist.js").Track} Track @typedef {import("./playlist.js").Segment} Segment */

const forwardBufferSeconds = 30;

/** @param {Track} track */
function formatMimeType(track) {
  if (track.isPackedMp3) return "audio/mpeg";
  return `${track.objectType === "a" ? "audio" : "video"}/mp4; codecs="${track.codecs}"`;
}

/** @param {Track[]} tracks */
export function canPlayTracks(tracks) {
  return "MediaSource" in window && tracks.every((track) => (track.init || track.isPackedMp3) && MediaSource.isTypeSupported(formatMimeType(track)));
}

/** @param {Segment} segment @param {() => string} formatCmcd @param {AbortSignal} signal */
function fetchSegment(segment, formatCmcd, signal) {
  return retryRequest(async (attemptSignal) => {
    const url = new URL(segment.url);
    url.searchParams.set("CMCD", formatCmcd());
    const response = await fetch(url, { headers: segment.range ? { Range: segment.range } : {}, signal: attemptSignal });
    return (await checkResponse(response)).arrayBuffer();
  }, signal);
}

/** Returns the start of packed audio in seconds, from the 33-bit timestamp of its ID3 tag (RFC 8216, section 3.4).
 * @param {ArrayBuffer} data @param {number} expectedSeconds */
function readPackedStart(data, expectedSeconds) {
  const owner = "com.apple.streaming.transportStreamTimestamp\0", maxTagBytes = 1024, timescale = 90000, wrapSeconds = 2 ** 33 / timescale;
  const index = new TextDecoder("latin1").decode(data.slice(0, Math.min(maxTagBytes, data.byteLength - 8))).indexOf(owner);
  if (index < 0) return expectedSeconds;
  const seconds = Number(new DataView(data).getBigUint64(index + owner.length)) / timescale;
  return seconds + wrapSeconds * Math.max(Math.round((expectedSeconds - seconds) / wrapSeconds), 0);
}

/** Keeps one track's buffer filled ahead of the playback position. */
class TrackLoader {
  nextIndex = 0;
  isUnlimited = false;
  /** Media time minus playlist time, known once a segment is buffered. @type {number | undefined} */
  timeOffset;
  /** The time of the first frame. An edit list can trim all of the first segment. @type {number | undefined} */
  startTime;

  /** @param {HTMLVideoElement} video @param {SourceBuffer} buffer @param {Track} track @param {string} sessionId */
  constructor(video, buffer, track, sessionId) {
    this.video = video;
    this.buffer = buffer;
    this.track = track;
    this.sessionId = sessionId;
    this.endTime = track.segments.at(-1)?.end ?? 0;
  }

  get isFinished() {
    return this.nextIndex >= this.track.segments.length && !this.buffer.updating;
  }

  /** Continues at the first unbuffered segment from the playback position, or at the last one. */
  followSeek() {
    const { buffered } = this.buffer;
    let position = this.video.currentTime;
    for (let index = 0; index < buffered.length; index++) {
      if (buffered.start(index) <= position && position < buffered.end(index)) position = buffered.end(index);
    }
    // The margin covers rounded durations and reordered frames.
    const index = this.track.segments.findIndex((segment) => segment.end + (this.timeOffset ?? 0) > position - 0.5);
    this.nextIndex = index < 0 ? this.track.segments.length - 1 : index;
  }

  /** @param {Segment} segment @param {string} objectType @param {AbortSignal} signal */
  async loadSegment(segment, objectType, signal) {
    const data = await fetchSegment(segment, () => {
      const bufferMs = 100 * Math.round(10 * Math.max(segment.start - this.video.currentTime, 0));
      const isStartup = this.video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
      return `bl=${bufferMs},d=${Math.round(1000 * (segment.end - segment.start))},dl=${bufferMs},ot=${objectType},sf=h,sid="${this.sessionId}",st=v${isStartup ? ",su" : ""}`;
    }, signal);
    for (;;) {
      try {
        if (this.track.isPackedMp3) this.buffer.timestampOffset = readPackedStart(data, segment.start + (this.timeOffset ?? 0));
        this.buffer.appendBuffer(data);
        return await waitForEvent(this.buffer, "updateend");
      } catch (error) {
        // The browser evicts what has been played, so a full buffer has room again later.
        if (signal.aborted || !(error instanceof DOMException && error.name === "QuotaExceededError")) throw error;
        await sleep(500);
      }
    }
  }

  /** @param {() => void} onIdle @param {AbortSignal} signal */
  async run(onIdle, signal) {
    if (this.track.init) await this.loadSegment(this.track.init, "i", signal);
    let seekController = new AbortController();
    this.video.addEventListener("seeking", () => seekController.abort(), { signal });
    while (!signal.aborted) {
      if (seekController.signal.aborted) {
        seekController = new AbortController();
        this.followSeek();
      }
      const segment = this.track.segments.at(this.nextIndex);
      if (!segment || (!this.isUnlimited && segment.start > this.video.currentTime + forwardBufferSeconds)) {
        onIdle();
        await sleep(100);
        continue;
      }
      // The first segment is loaded even after a seek, which needs its time offset.
      await this.loadSegment(segment, this.track.objectType, this.timeOffset === undefined ? signal : AbortSignal.any([signal, seekController.signal]))
        .catch((error) => (seekController.signal.aborted && error.name === "AbortError") || Promise.reject(error));
      this.timeOffset ??= this.buffer.buffered.length > 0 ? this.buffer.buffered.start(0) - segment.start : 0;
      if (this.nextIndex <= 1 && this.buffer.buffered.length > 0) this.startTime ??= this.buffer.buffered.start(0);
      this.nextIndex++;
    }
  }
}

/** Rejects on a fatal error. @param {HTMLVideoElement} video @param {Track[]} tracks @param {AbortSignal} signal */
export async function playTracks(video, tracks, signal) {
  const source = new MediaSource();
  video.src = URL.createObjectURL(source);
  await waitForEvent(source, "sourceopen");
  URL.revokeObjectURL(video.src);
  source.duration = Math.max(...tracks.map((track) => track.segments.at(-1)?.end ?? 0));
  const sessionId = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const loaders = tracks.map((track) => new TrackLoader(video, source.addSourceBuffer(formatMimeType(track)), track, sessionId));
  const onIdle = () => {
    // A track that has ended blocks playback until the others are loaded too and the end is signalled.
    const isBlocked = loaders.some((loader) => loader.isFinished && loader.endTime < video.currentTime + forwardBufferSeconds / 2);
    for (const loader of loaders) loader.isUnlimited = isBlocked;
    if (source.readyState === "open" && loaders.every((loader) => loader.isFinished)) source.endOfStream();
    // Playback waits forever before the first buffered frame of a track that starts late.
    const firstTime = Math.max(...loaders.map((loader) => loader.startTime ?? 0));
    if (video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && video.currentTime < firstTime) video.currentTime = firstTime;
  };
  await Promise.all(loaders.map((loader) => loader.run(onIdle, signal)));
}
