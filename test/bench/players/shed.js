// Adds real players to the audience of a smaller scenarios/overload-adaptive.yaml, and prints their rungs and stalls around
// the overload. It needs ffmpeg and chromium, and takes 10 minutes. Further arguments are for `vodstore bench`:
//
//   npm install --no-package-lock && node shed.js ./vodstore ../../../scenarios/overload-adaptive.yaml [--policy full,no-shedding]
import {execFileSync, spawn} from "node:child_process";
import {once} from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import {setTimeout as sleep} from "node:timers/promises";
import {encodeMedia, launchBrowser, listPageFiles, listPlaylists, padSegment, players} from "./players.js";

// Bitrates, links and the buffer of hls.js are scaled like the scenario's bytes.
const BYTE_SCALE = 0.02, RUNG_MBPS = [1.5, 3, 5, 8, 15].map((mbps) => mbps * BYTE_SCALE), LINK_MBPS = 60 * BYTE_SCALE;
const SEGMENT_COUNT = 240, PAGES_PER_PLAYER = 4, PAGE_INTERVAL = 4;
// These count from the beginning of the load.
const WARMUP = 135, OVERLOAD_START = WARMUP + 45, OVERLOAD_END = OVERLOAD_START + 150, RUN_END = OVERLOAD_END + 150;
const OVERRIDES = `{byte_scale: ${BYTE_SCALE}, metadata_byte_scale: ${BYTE_SCALE}, viewers_per_disk: 30, duration: ${RUN_END - WARMUP + 10}s,
  catalog: {groups: [{videos: 16, length: 20m, zipf: 0.1}]}, behavior: {resume_probability: 0.5}, windows: [], efficiency_window: slow,
  fleet: [{servers: 13, fastest: 30ms, seek: 15ms, shift_fraction: 0.75, bytes_per_second: 65MB}],
  faults: [{name: slow, at: ${OVERLOAD_START - WARMUP}s, duration: ${OVERLOAD_END - OVERLOAD_START}s, action: slow, target: storage, count: 13, factor: 2}]}`;

function writePackage(directory) {
  const media = encodeMedia(SEGMENT_COUNT), playlists = listPlaylists(RUNG_MBPS, SEGMENT_COUNT);
  RUNG_MBPS.forEach((mbps, rung) => {
    const writeFile = (name, content) => fs.writeFileSync(path.join(directory, `${rung}`, name), content);
    fs.mkdirSync(path.join(directory, `${rung}`), {recursive: true});
    writeFile("media.m3u8", playlists["media.m3u8"]);
    writeFile("init.mp4", media["init.mp4"]);
    for (let number = 1; number <= SEGMENT_COUNT; number++) writeFile(`${number}.m4s`, padSegment(media[`${number}.m4s`], mbps));
  });
  fs.writeFileSync(path.join(directory, "master.m3u8"), playlists["master.m3u8"]);
}

async function playVideo(browser, player, hlsURL, getSeconds) {
  const files = listPageFiles(player, hlsURL, hlsURL.replace(/m3u8$/, "mpd"), BYTE_SCALE), requests = [];
  const server = http.createServer((request, response) => response.end(files[request.url.slice(1)])).listen(0, "127.0.0.1");
  await once(server, "listening");
  const context = await browser.createBrowserContext(), page = await context.newPage();
  await page.emulateNetworkConditions({download: LINK_MBPS * 1e6 / 8, upload: -1, latency: 0});
  page.on("requestfinished", (request) => {
    const match = /\/(\d)\/\d+\.m4s/.exec(request.url());
    if (match) requests.push({seconds: getSeconds(), rung: Number(match[1])});
  });
  await page.goto(`http://127.0.0.1:${server.address().port}/index.html`, {timeout: 120_000});
  await sleep(1000 * (RUN_END - getSeconds()));
  const stallSeconds = await page.evaluate("stallSeconds");
  await context.close();
  server.close().closeAllConnections();
  const formatRungs = (start, end) => requests.filter(({seconds}) => seconds >= start && seconds < end).map(({rung}) => rung).join("");
  return {
    player, stallSeconds: +stallSeconds.toFixed(1), before: formatRungs(OVERLOAD_START - 30, OVERLOAD_START),
    during: formatRungs(OVERLOAD_START, OVERLOAD_END), after: formatRungs(OVERLOAD_END, RUN_END),
  };
}

const [executable, scenarioPath, ...flags] = process.argv.slice(2), directory = fs.mkdtempSync(path.join(os.tmpdir(), "shed-"));
writePackage(path.join(directory, "package"));
const bench = spawn(executable, ["bench", scenarioPath, "--set", OVERRIDES, "--cluster-dir", path.join(directory, "cluster"), ...flags], {stdio: ["ignore", "inherit", "pipe"]});
const exited = once(bench, "exit"), browser = await launchBrowser();
try {
  await Promise.race([
    new Promise((resolve) => bench.stderr.on("data", (text) => (process.stderr.write(text), text).includes("starting the load") && resolve())),
    exited.then(() => Promise.reject(new Error("the benchmark has ended before its load"))),
  ]);
  const startedAt = Date.now(), getSeconds = () => (Date.now() - startedAt) / 1000, names = Object.keys(players), pages = [];
  const {gateways, token} = JSON.parse(fs.readFileSync(path.join(directory, "cluster/cluster.json")));
  const record = execFileSync(executable, ["upload", "--json", "--gateway", gateways[0], "--token", token, "ladder", path.join(directory, "package")]);
  for (let index = 0; index < PAGES_PER_PLAYER * names.length; index++) {
    pages.push(playVideo(browser, names[index % names.length], gateways[index % gateways.length] + JSON.parse(record).playback_path, getSeconds));
    await sleep(1000 * PAGE_INTERVAL);
  }
  console.table((await Promise.all(pages)).sort((a, b) => a.player.localeCompare(b.player)));
  await exited;
} finally {
  await browser.close();
  bench.kill();
  await exited;
  fs.rmSync(directory, {recursive: true});
}
