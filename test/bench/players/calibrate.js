// Measures how real players choose rungs, for the load generator's adaptive players to be compared with
// (TestAdaptivePlayersMatchRealOnes). It needs ffmpeg and chromium, and takes 4 minutes:
//
//   npm install --no-package-lock && node calibrate.js [CONDITION...]
import {execFileSync} from "node:child_process";
import {once} from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import {setTimeout as sleep} from "node:timers/promises";
import puppeteer from "puppeteer-core";

const RUNG_MBPS = [1.5, 3, 5, 8, 15], LINK_MBPS = 60, SEGMENT_SECONDS = 4, SEGMENT_COUNT = 135;
const CONDITION_START = 60, CONDITION_END = 140, RUN_END = 210;

// Each condition changes the responses to the segment requests between CONDITION_START and CONDITION_END.
const conditions = {
  "none": () => ({}),
  "pace-7": () => ({mbps: 7}),
  "pace-4": () => ({mbps: 4}),
  "cmsd-5.5": () => ({maxKbps: 5500}),
  "delay-1s": () => ({delaySeconds: 1}),
  "delay-3s": () => ({delaySeconds: 3}),
  "delay-3s-of-4": (index) => ({delaySeconds: index % 4 === 0 ? 3 : 0}),
  "delay-6s-of-4": (index) => ({delaySeconds: index % 4 === 0 ? 6 : 0}),
};

// All settings are the defaults.
const players = {
  "hls.js": ["hls.js/dist/hls.min.js", `const player = new Hls(); player.loadSource("master.m3u8"); player.attachMedia(video)`],
  "shaka": ["shaka-player/dist/shaka-player.compiled.js", `const player = new shaka.Player(); player.attach(video).then(() => player.load("master.m3u8"))`],
  "dash.js": ["dashjs/dist/modern/umd/dash.all.min.js", `dashjs.MediaPlayer().create().initialize(video, "manifest.mpd", true)`],
};

// All rungs have the same tiny pictures. A "free" box pads each segment to its rung's bitrate.
function encodeMedia() {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "calibrate-"));
  execFileSync("ffmpeg", `-v error -f lavfi -i testsrc=64x36:rate=5 -t ${SEGMENT_COUNT * SEGMENT_SECONDS} -pix_fmt yuv420p -profile:v baseline -g 20 -sc_threshold 0
    -f dash -seg_duration ${SEGMENT_SECONDS} -init_seg_name init.mp4 -media_seg_name $Number$.m4s out.mpd`.split(/\s+/), {cwd: directory});
  const media = Object.fromEntries(fs.readdirSync(directory).map((name) => [name, fs.readFileSync(path.join(directory, name))]));
  fs.rmSync(directory, {recursive: true});
  return media;
}

function listFiles(media, [scriptPath, startScript]) {
  const joinRungs = (format) => RUNG_MBPS.map((mbps, rung) => format(rung, mbps * 1e6)).join("");
  const segments = Array.from({length: SEGMENT_COUNT}, (_, index) => `#EXTINF:${SEGMENT_SECONDS},\n${index + 1}.m4s\n`).join("");
  return {
    "index.html": `<!doctype html><video id="video" muted autoplay></video><script src="player.js"></script><script>let stallSeconds = 0;
      setInterval(() => stallSeconds += video.currentTime > 1 && video.readyState < 3 ? 0.1 : 0, 100); ${startScript}</script>`,
    "player.js": fs.readFileSync(path.join("node_modules", scriptPath)),
    "init.mp4": media["init.mp4"],
    "master.m3u8": "#EXTM3U\n" + joinRungs((rung, bitrate) => `#EXT-X-STREAM-INF:BANDWIDTH=${bitrate},RESOLUTION=64x36,CODECS="avc1.42c00a"\n${rung}/media.m3u8\n`),
    "media.m3u8": `#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:${SEGMENT_SECONDS}\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-MAP:URI="init.mp4"\n${segments}#EXT-X-ENDLIST\n`,
    "manifest.mpd": `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="static" minBufferTime="PT4S"
      mediaPresentationDuration="PT${SEGMENT_COUNT * SEGMENT_SECONDS}S"><Period><AdaptationSet mimeType="video/mp4" codecs="avc1.42c00a" width="64" height="36">
      <SegmentTemplate duration="${SEGMENT_SECONDS}" initialization="$RepresentationID$/init.mp4" media="$RepresentationID$/$Number$.m4s"/>
      ${joinRungs((rung, bitrate) => `<Representation id="${rung}" bandwidth="${bitrate}"/>`)}</AdaptationSet></Period></MPD>`,
  };
}

async function sendSegment(response, content, rung, {mbps = LINK_MBPS, delaySeconds = 0, maxKbps}) {
  const body = Buffer.alloc(RUNG_MBPS[rung] * 1e6 / 8 * SEGMENT_SECONDS), chunkBytes = mbps * 1e6 / 8 / 40;
  content.copy(body);
  body.write("free", body.writeUInt32BE(body.length - content.length, content.length));
  await sleep(1000 * delaySeconds);
  response.writeHead(200, {"Content-Length": body.length, ...maxKbps && {"CMSD-Dynamic": `"origin";mb=${maxKbps}`}});
  for (let offset = 0, startedAt = Date.now(); offset < body.length && !response.destroyed; offset += chunkBytes) {
    await sleep(Math.max(0, startedAt + offset * 8 / mbps / 1000 - Date.now()));
    response.write(body.subarray(offset, offset + chunkBytes));
  }
  response.end();
}

async function runTrial(browser, media, player, condition) {
  const files = listFiles(media, players[player]), requests = [];
  let startedAt;
  const server = http.createServer(async (request, response) => {
    const [, rung, name] = /^\/(?:(\d)\/)?([^?]*)/.exec(request.url);
    response.setHeader("Cache-Control", "no-store");
    if (!name.endsWith(".m4s")) return response.end(files[name]);
    const seconds = (Date.now() - (startedAt ??= Date.now())) / 1000, isAffected = seconds >= CONDITION_START && seconds < CONDITION_END;
    await sendSegment(response, media[name], rung, isAffected ? conditions[condition](parseInt(name) - 1) : {});
    if (!response.destroyed) requests.push({seconds, rung: Number(rung)});
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const context = await browser.createBrowserContext(), page = await context.newPage();
  await page.goto(`http://127.0.0.1:${server.address().port}/index.html`, {timeout: 120_000});
  await sleep(1000 * RUN_END);
  const stallSeconds = await page.evaluate("stallSeconds");
  await context.close();
  server.close().closeAllConnections();

  const [before, during, after] = [[0, CONDITION_START], [CONDITION_START, CONDITION_END], [CONDITION_END, RUN_END]]
    .map(([start, end]) => requests.filter(({seconds}) => seconds >= start && seconds < end));
  const isTop = ({rung}) => rung === RUNG_MBPS.length - 1;
  return {
    player, condition, mbps: +(during.reduce((sum, {rung}) => sum + RUNG_MBPS[rung], 0) / during.length).toFixed(1),
    downSeconds: Math.round(during.find((request) => !isTop(request))?.seconds - CONDITION_START),
    upSeconds: Math.round(after.find(isTop)?.seconds - CONDITION_END), stallSeconds: +stallSeconds.toFixed(1),
    rungs: [before, during, after].map((part) => part.map(({rung}) => rung).join("")).join(" "),
  };
}

const media = encodeMedia(), trials = [];
const browser = await puppeteer.launch({
  executablePath: execFileSync("which", ["chromium"], {encoding: "utf8"}).trim(), pipe: true,
  args: ["--disable-gpu", "--disable-quic", "--disable-component-update", "--autoplay-policy=no-user-gesture-required", ...process.getuid() === 0 ? ["--no-sandbox"] : []],
});
for (const condition of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(conditions)) {
  for (const player in players) {
    trials.push(runTrial(browser, media, player, condition));
    await sleep(1500);
  }
}
console.table(await Promise.all(trials));
await browser.close();
