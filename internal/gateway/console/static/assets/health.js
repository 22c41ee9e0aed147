// The health line that every page shows.
import { getJson } from "./api.js";
import { create, updateChildren } from "./dom.js";
import { startPolling } from "./polling.js";

const maxLinkCount = 3;
const toneByLevel = { ok: "good", warning: "warning", critical: "bad" };
const labelByLevel = { ok: "Healthy", warning: "Warning", critical: "Critical" };

/** @param {Api.Condition} condition @param {number} index */
function createCondition({ message, nodes = [], videos = [] }, index) {
  const links = [...nodes.map((name) => create("a", { href: `#/fleet/${name}` }, name)), ...videos.map((id) => create("a", { href: `#/videos/${id}` }, id))];
  const shown = links.slice(0, maxLinkCount).flatMap((link, position) => [position === 0 ? " (" : ", ", link]);
  return create("span", {}, index > 0 && "; ", message, ...shown, links.length > maxLinkCount && ", …", links.length > 0 && ")");
}

/** @param {AbortSignal} signal */
export function createHealthLine(signal) {
  const text = create("p", {}, "Checking the cluster…"), line = create("div", { className: "banner health muted", role: "status" }, text);
  startPolling(async () => {
    /** @type {Api.Health} */
    const { level, conditions = [] } = await getJson("/v1/health", signal);
    line.className = `banner health ${toneByLevel[level]}`;
    updateChildren(text, create("strong", {}, `${labelByLevel[level]}: `), conditions.length === 0 && "all nodes and disks work", ...conditions.map(createCondition));
  }, 2000, signal);
  return line;
}
