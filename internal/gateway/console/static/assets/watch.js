// The public player page. The playback path is the URL's fragment.
import { create, setChildren } from "./dom.js";
import { createPlayer } from "./player.js";

const playbackPath = location.hash.slice(1);
setChildren(document.body, playbackPath.startsWith("/play/") ? createPlayer(playbackPath, new AbortController().signal) :
  create("p", "empty", "This page plays /watch#PLAYBACK_PATH. The command “vodstore info ID” prints a video's URL."));
addEventListener("hashchange", () => location.reload());
