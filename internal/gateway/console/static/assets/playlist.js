// The subset of HLS (RFC 8216) that the built-in player reads: the first playable variant and its audio.
import { checkResponse, readPlaylist, retryRequest } from "./stream.js";

/**
 * @typedef {{url: string, range: string, start: number, end: number}} Segment
 * @typedef {{objectType: "v" | "a" | "av", codecs: string, init?: Segment, isEncrypted?: boolean, isPackedMp3?: boolean, segments: Segment[]}} Track
 */

const audioCodecPattern = /^(mp4a|opus|flac|ac-3|ec-3|mp3)/i;

/** A source buffer needs only the codec's family, and takes the profile from the init segment. @type {Record<string, string>} */
const codecByConfigBox = { avcC: "avc1.42e01e", hvcC: "hvc1.1.6.L93.B0", vpcC: "vp09.00.10.08", av1C: "av01.0.04M.08" };

/** @param {string} line @returns {Record<string, string | undefined>} */
function parseAttributes(line) {
  return Object.fromEntries([...line.matchAll(/[:,]([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))/g)].map(([, name, quoted, plain]) => [name, quoted ?? plain]));
}

/** @param {string} line */
function listCodecs(line) {
  return (parseAttributes(line).CODECS ?? "").split(",").map((codec) => codec.trim());
}

/** @param {string[]} lines */
function listRenditions(lines) {
  return lines.filter((line) => line.startsWith("#EXT-X-MEDIA:")).map(parseAttributes);
}

/** @param {string} codecs */
function isSupported(codecs) {
  return "MediaSource" in window && MediaSource.isTypeSupported(`video/mp4; codecs="${codecs}"`);
}

/** @param {string} text */
function splitLines(text) {
  return text.split("\n").map((line) => line.trim()).filter(Boolean);
}

/** @param {string} text @param {string} url */
function parseMediaPlaylist(text, url) {
  /** @type {Pick<Track, "init" | "isEncrypted" | "segments">} */
  const track = { segments: [], isEncrypted: text.includes("#EXT-X-KEY:") };
  let position = 0, duration = 0, rangeEnd = 0, byteRange = "";
  /** @param {string} uri @param {string} lengthAndOffset */
  const createSegment = (uri, lengthAndOffset) => {
    const [length, offset = rangeEnd] = lengthAndOffset.split("@").map(Number);
    rangeEnd = offset + length;
    return { url: new URL(uri, url).href, range: lengthAndOffset && `bytes=${offset}-${rangeEnd - 1}`, start: position, end: position + duration };
  };
  for (const line of splitLines(text)) {
    const value = line.slice(line.indexOf(":") + 1);
    if (line.startsWith("#EXTINF:")) duration = parseFloat(value);
    else if (line.startsWith("#EXT-X-BYTERANGE:")) byteRange = value;
    else if (line.startsWith("#EXT-X-MAP:")) track.init ??= createSegment(parseAttributes(line).URI ?? "", parseAttributes(line).BYTERANGE ?? "");
    else if (!line.startsWith("#")) {
      track.segments.push(createSegment(line, byteRange));
      position += duration;
      byteRange = "";
    }
  }
  return track;
}

/** Describes the tracks that loadTracks leaves out. @param {import("./stream.js").Playlist} multivariant */
export function listAlternatives(multivariant) {
  const renditions = listRenditions(splitLines(multivariant.text));
  const audioCount = new Set(renditions.filter(({ TYPE }) => TYPE === "AUDIO").map(({ NAME }) => NAME)).size;
  const hasSubtitles = renditions.some(({ TYPE }) => TYPE === "SUBTITLES" || TYPE === "CLOSED-CAPTIONS");
  return [...(audioCount > 1 ? [`${audioCount} audio tracks`] : []), ...(hasSubtitles ? ["subtitles"] : [])];
}

/** @param {Track} track */
function hasPackedMp3(track) {
  return !track.init && !track.isEncrypted && track.segments.every(({ url }) => new URL(url).pathname.endsWith(".mp3"));
}

/** Returns the codec of a video's init segment, or "". @param {Segment} init @param {AbortSignal} signal */
async function probeVideoCodec(init, signal) {
  const text = await retryRequest(async (attemptSignal) => {
    const response = await fetch(init.url, { headers: init.range ? { Range: init.range } : {}, signal: attemptSignal });
    return (await checkResponse(response)).text();
  }, signal);
  return Object.entries(codecByConfigBox).find(([boxType]) => text.includes(boxType))?.[1] ?? "";
}

/** @param {import("./stream.js").Playlist} multivariant @param {AbortSignal} signal @returns {Promise<Track[]>} */
export async function loadTracks(multivariant, signal) {
  const lines = splitLines(multivariant.text);
  const variantIndexes = lines.flatMap((line, index) => (line.startsWith("#EXT-X-STREAM-INF:") ? [index] : []));
  const variantIndex = variantIndexes.find((index) => isSupported(listCodecs(lines[index]).join(","))) ?? variantIndexes[0];
  const variant = parseAttributes(lines[variantIndex] ?? "");
  const variantUri = lines.slice(variantIndex).find((line) => !line.startsWith("#")) ?? "";
  const renditions = listRenditions(lines).filter((rendition) => rendition.TYPE === "AUDIO" && rendition["GROUP-ID"] === variant.AUDIO);
  const audioUri = (renditions.find((rendition) => rendition.DEFAULT === "YES") ?? renditions[0])?.URI;
  const codecs = listCodecs(lines[variantIndex] ?? "");
  const audioCodec = codecs.find((codec) => audioCodecPattern.test(codec)), videoCodec = codecs.find((codec) => !audioCodecPattern.test(codec));

  /** @param {string} uri @param {Track["objectType"]} objectType @param {(string | undefined)[]} trackCodecs */
  const loadTrack = async (uri, objectType, trackCodecs) => {
    const { text, url } = await retryRequest((attemptSignal) => fetch(new URL(uri, multivariant.url), { signal: attemptSignal }).then(readPlaylist), signal);
    return { objectType, codecs: trackCodecs.filter(Boolean).join(","), ...parseMediaPlaylist(text, url) };
  };
  if (audioCodec && !videoCodec) {
    const audio = await loadTrack(audioUri ?? variantUri, "a", [audioCodec]);
    return [{ ...audio, isPackedMp3: hasPackedMp3(audio) }];
  }
  if (!audioUri) {
    const track = await loadTrack(variantUri, "av", [videoCodec, audioCodec]);
    return [hasPackedMp3(track) ? { ...track, objectType: "a", isPackedMp3: true } : track];
  }
  const [video, audio] = await Promise.all([loadTrack(variantUri, "v", [videoCodec]), loadTrack(audioUri, "a", [audioCodec])]);
  // A gateway omits the CODECS of a variant with a group of packed audio, even if it has no video.
  if (hasPackedMp3(video)) return [{ ...audio, isPackedMp3: hasPackedMp3(audio) }];
  if (!video.init || !hasPackedMp3(audio)) return [video, audio];
  return [{ ...video, codecs: video.codecs || await probeVideoCodec(video.init, signal) }, { ...audio, isPackedMp3: true }];
}
