// What the scripts for real players share.
import {execFileSync} from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import puppeteer from "puppeteer-core";

export const SEGMENT_SECONDS = 4;

// All settings are the defaults.
export const players = {
  "hls.js": ["hls.js/dist/hls.min.js", `const player = new Hls({maxBufferSize: byteScale * Hls.DefaultConfig.maxBufferSize}); player.loadSource(hlsURL); player.attachMedia(video)`],
  "shaka": ["shaka-player/dist/shaka-player.compiled.js", `const player = new shaka.Player(); player.attach(video).then(() => player.load(hlsURL))`],
  "dash.js": ["dashjs/dist/modern/umd/dash.all.min.js", `dashjs.MediaPlayer().create().initialize(video, dashURL, true)`],
};

// The page counts its stalls in the variable stallSeconds.
export function listPageFiles(player, hlsURL, dashURL, byteScale = 1) {
  const [scriptPath, startScript] = players[player];
  return {
    "index.html": `<!doctype html><video id="video" muted autoplay></video><script src="player.js"></script><script>let stallSeconds = 0;
      const hlsURL = "${hlsURL}", dashURL = "${dashURL}", byteScale = ${byteScale};
      setInterval(() => stallSeconds += video.currentTime > 1 && video.readyState < 3 ? 0.1 : 0, 100); ${startScript}</script>`,
    "player.js": fs.readFileSync(path.join("node_modules", scriptPath)),
  };
}

// Returns init.mp4 and the segments from 1.m4s on. All rungs have these tiny pictures.
export function encodeMedia(segmentCount) {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "players-"));
  execFileSync("ffmpeg", `-v error -f lavfi -i testsrc=64x36:rate=5 -t ${segmentCount * SEGMENT_SECONDS} -pix_fmt yuv420p -profile:v baseline -g 20 -sc_threshold 0
    -f dash -seg_duration ${SEGMENT_SECONDS} -init_seg_name init.mp4 -media_seg_name $Number$.m4s out.mpd`.split(/\s+/), {cwd: directory});
  const media = Object.fromEntries(fs.readdirSync(directory).map((name) => [name, fs.readFileSync(path.join(directory, name))]));
  fs.rmSync(directory, {recursive: true});
  return media;
}

// A "free" box pads a segment to its rung's bitrate.
export function padSegment(content, mbps) {
  const body = Buffer.alloc(Math.round(mbps * 1e6 / 8 * SEGMENT_SECONDS));
  content.copy(body);
  body.write("free", body.writeUInt32BE(body.length - content.length, content.length));
  return body;
}

// Rung i has the files i/media.m3u8, i/init.mp4 and its segments.
export function listPlaylists(rungMbps, segmentCount) {
  const joinRungs = (format) => rungMbps.map((mbps, rung) => format(rung, Math.round(mbps * 1e6))).join("");
  const segments = Array.from({length: segmentCount}, (_, index) => `#EXTINF:${SEGMENT_SECONDS},\n${index + 1}.m4s\n`).join("");
  return {
    "master.m3u8": "#EXTM3U\n" + joinRungs((rung, bitrate) => `#EXT-X-STREAM-INF:BANDWIDTH=${bitrate},RESOLUTION=64x36,CODECS="avc1.42c00a"\n${rung}/media.m3u8\n`),
    "media.m3u8": `#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:${SEGMENT_SECONDS}\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-MAP:URI="init.mp4"\n${segments}#EXT-X-ENDLIST\n`,
    "manifest.mpd": `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="static" minBufferTime="PT4S"
      mediaPresentationDuration="PT${segmentCount * SEGMENT_SECONDS}S"><Period><AdaptationSet mimeType="video/mp4" codecs="avc1.42c00a" width="64" height="36">
      <SegmentTemplate duration="${SEGMENT_SECONDS}" initialization="$RepresentationID$/init.mp4" media="$RepresentationID$/$Number$.m4s"/>
      ${joinRungs((rung, bitrate) => `<Representation id="${rung}" bandwidth="${bitrate}"/>`)}</AdaptationSet></Period></MPD>`,
  };
}

export function launchBrowser() {
  return puppeteer.launch({
    executablePath: execFileSync("which", ["chromium"], {encoding: "utf8"}).trim(), pipe: true,
    args: ["--disable-gpu", "--disable-quic", "--disable-component-update", "--autoplay-policy=no-user-gesture-required", ...process.getuid() === 0 ? ["--no-sandbox"] : []],
  });
}
