// Plays a ladder in real players on a local cluster whose disks become too slow for a while, and prints each player's
// rungs and stalls. It needs ffmpeg and chromium, and takes 7 minutes. The arguments after the binary are for `vodstore up`:
//
//   npm install --no-package-lock && node shed.js ./vodstore [--policy full,no-shedding]
import {execFileSync, spawn} from "node:child_process";
import {once} from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import {setTimeout as sleep} from "node:timers/promises";
import {encodeMedia, launchBrowser, listPageFiles, listPlaylists, padSegment, players} from "./players.js";

const RUNG_MBPS = [1.5, 3, 5, 8], LINK_MBPS = 60, SEGMENT_COUNT = 120, PAGES_PER_PLAYER = 4, PAGE_INTERVAL = 6;
const OVERLOAD_START = 120, OVERLOAD_END = 240, RUN_END = 360;
// On their top rung the 12 pages read 1 MB a second from each of the 12 disks.
const NORMAL_BYTES_PER_SECOND = 4e6, SLOW_BYTES_PER_SECOND = 0.7e6;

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

async function callAPI(cluster, method, resource, body) {
  const response = await fetch(`${cluster.gateways[0]}/v1/${resource}`, {
    method, body: JSON.stringify(body), headers: {"Authorization": `Bearer ${cluster.token}`, "Content-Type": "application/json"},
  });
  if (!response.ok) throw new Error(`${method} ${resource}: ${response.status} ${await response.text()}`);
  return response;
}

const setDiskSpeed = (cluster, bytesPerSecond) => Promise.all(cluster.processes.filter(({role}) => role === "storage").map(({name}) =>
  callAPI(cluster, "PUT", `nodes/${name}/injection`, {channels: 1, shift_ms: 8, exp_mean_ms: 2, bytes_per_second: bytesPerSecond})));

async function playVideo(browser, player, hlsURL, getSeconds) {
  const files = listPageFiles(player, hlsURL, hlsURL.replace(/m3u8$/, "mpd")), requests = [];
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

const [executable, ...flags] = process.argv.slice(2), directory = fs.mkdtempSync(path.join(os.tmpdir(), "shed-"));
const clusterFile = path.join(directory, "cluster/cluster.json");
const up = spawn(executable, ["up", "--dir", path.dirname(clusterFile), "--storage-nodes", "12", "--gateways", "2", "--allow-injection",
  "--cache-bytes", "0", "--storage-cache-bytes", "12MB", ...flags], {stdio: ["ignore", "ignore", "inherit"]});
const exited = once(up, "exit"), browser = await launchBrowser();
try {
  writePackage(path.join(directory, "package"));
  while (!fs.existsSync(clusterFile) && up.exitCode === null) await sleep(200);
  const cluster = JSON.parse(fs.readFileSync(clusterFile));
  execFileSync(executable, ["upload", "--gateway", cluster.gateways[0], "--token", cluster.token, "ladder", path.join(directory, "package")]);
  const playbackPath = (await (await callAPI(cluster, "GET", "videos/ladder")).json()).playback_path;
  await setDiskSpeed(cluster, NORMAL_BYTES_PER_SECOND);
  const startedAt = Date.now(), getSeconds = () => (Date.now() - startedAt) / 1000, names = Object.keys(players), pages = [];
  for (let index = 0; index < PAGES_PER_PLAYER * names.length; index++) {
    pages.push(playVideo(browser, names[index % names.length], cluster.gateways[index % 2] + playbackPath, getSeconds));
    await sleep(1000 * PAGE_INTERVAL);
  }
  await sleep(1000 * (OVERLOAD_START - getSeconds()));
  await setDiskSpeed(cluster, SLOW_BYTES_PER_SECOND);
  await sleep(1000 * (OVERLOAD_END - getSeconds()));
  await setDiskSpeed(cluster, NORMAL_BYTES_PER_SECOND);
  console.table((await Promise.all(pages)).sort((a, b) => a.player.localeCompare(b.player)));
} finally {
  await browser.close();
  up.kill();
  await exited;
  fs.rmSync(directory, {recursive: true});
}
