// Measures how real players choose rungs, for the load generator's adaptive players to be compared with
// (TestAdaptivePlayersMatchRealOnes). It needs ffmpeg and chromium, and takes 4 minutes:
//
//   npm install --no-package-lock && node calibrate.js [CONDITION...]
import {once} from "node:events";
import http from "node:http";
import {setTimeout as sleep} from "node:timers/promises";
import {encodeMedia, launchBrowser, listPageFiles, listPlaylists, padSegment, players} from "./players.js";

const RUNG_MBPS = [1.5, 3, 5, 8, 15], LINK_MBPS = 60, SEGMENT_COUNT = 135, HELD_BYTES = 4;
const CONDITION_START = 60, CONDITION_END = 140, RUN_END = 210;

// Each condition changes the responses to the segment requests between CONDITION_START and CONDITION_END.
const conditions = {
  "none": () => ({}),
  "pace-7": () => ({mbps: 7}),
  "pace-4": () => ({mbps: 4}),
  // These withhold the last bytes as a gateway does, on a link that seems too slow for the top rung.
  "hold-4s": () => ({holdSeconds: 4}),
  "hold-5s": () => ({holdSeconds: 5}),
  "hold-6s": () => ({holdSeconds: 6}),
  "cmsd-5.5": () => ({maxKbps: 5500}),
  "delay-1s": () => ({delaySeconds: 1}),
  "delay-3s": () => ({delaySeconds: 3}),
  "delay-3s-of-4": (index) => ({delaySeconds: index % 4 === 0 ? 3 : 0}),
  "delay-6s-of-4": (index) => ({delaySeconds: index % 4 === 0 ? 6 : 0}),
};

async function sendSegment(response, content, rung, {mbps = LINK_MBPS, delaySeconds = 0, holdSeconds = 0, maxKbps}) {
  const body = padSegment(content, RUNG_MBPS[rung]), chunkBytes = mbps * 1e6 / 8 / 40;
  const heldUntil = Date.now() + 1000 * holdSeconds * RUNG_MBPS[rung] / RUNG_MBPS.at(-1);
  await sleep(1000 * delaySeconds);
  response.writeHead(200, {"Content-Length": body.length, ...maxKbps && {"CMSD-Dynamic": `"origin";mb=${maxKbps}`}});
  for (let offset = 0, startedAt = Date.now(); offset < body.length && !response.destroyed; offset += chunkBytes) {
    await sleep(Math.max(0, startedAt + offset * 8 / mbps / 1000 - Date.now()));
    response.write(body.subarray(offset, Math.min(offset + chunkBytes, body.length - HELD_BYTES)));
  }
  for (let count = HELD_BYTES; count > 0; count--) {
    await sleep(Math.max(0, heldUntil - Date.now()) / count);
    response.write(body.subarray(body.length - count, body.length - count + 1));
  }
  response.end();
}

async function runTrial(browser, media, player, condition) {
  const files = {...listPageFiles(player, "master.m3u8", "manifest.mpd"), ...listPlaylists(RUNG_MBPS, SEGMENT_COUNT), "init.mp4": media["init.mp4"]}, requests = [];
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

const media = encodeMedia(SEGMENT_COUNT), trials = [];
const browser = await launchBrowser();
for (const condition of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(conditions)) {
  for (const player in players) {
    trials.push(runTrial(browser, media, player, condition));
    await sleep(1500);
  }
}
console.table(await Promise.all(trials));
await browser.close();
