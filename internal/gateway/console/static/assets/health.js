// The health line that every page shows.
import { getJson, getJsonUnless } from "./api.js";
import { create, createNodeLink, createVideoLink, joinChildren, updateChildren } from "./dom.js";
import { startPolling } from "./polling.js";

const maxLinkCount = 4;
const toneByLevel = { ok: "good", warning: "warning", critical: "bad" };
const labelByLevel = { ok: "Healthy", warning: "Warning", critical: "Critical" };

/** The latest health. Pages use it to avoid requests that could only time out. @type {Api.Health} */
export let health = { level: "ok" };

/** @param {Api.Condition} condition */
function createCondition({ message, nodes = [], videos = [], videos_at_risk: isListed }) {
  const links = [...nodes.map(createNodeLink), ...videos.map(createVideoLink)];
  return create("span", {}, isListed ? create("a", { href: "#/risk", className: "inherited" }, message) : message,
    ...(links.length > 0 ? [" (", ...joinChildren(links.slice(0, maxLinkCount), ", "), links.length > maxLinkCount && ", …", ")"] : []));
}

/** @param {AbortSignal} signal */
export function createHealthLine(signal) {
  const text = create("p", {}, "Checking the cluster…"), line = create("div", { className: "banner health muted", role: "status" }, text);
  startPolling(line, async () => {
    /** @type {Api.Health | undefined} */
    const latest = await getJsonUnless("/v1/health", 403, signal);
    if (!latest) return updateChildren(text, "This token cannot see the cluster's health.");
    const { level, conditions = [] } = (health = latest);
    line.className = `banner health ${toneByLevel[level]}`;
    updateChildren(text, create("strong", {}, `${labelByLevel[level]}: `), conditions.length === 0 && "all nodes and disks in service work", ...joinChildren(conditions.map(createCondition), "; "));
  }, 1500, signal);
  return line;
}

/** Returns a line that is hidden unless the cluster is a standby. @param {AbortSignal} signal */
export function createStandbyLine(signal) {
  const line = create("div", { className: "banner warning", role: "status", hidden: true }, create("p", {}, "This site is a standby. Make changes on the primary."));
  startPolling(line, async () => {
    /** @type {{role: string} | undefined} */
    const site = health.catalog_unavailable ? undefined : await getJson("/v1/site", signal).catch(() => undefined); // The health line reports failures.
    if (site) line.hidden = site.role !== "standby";
  }, 5000, signal);
  return line;
}
