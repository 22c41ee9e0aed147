// The page of the videos that lack fragments or depend on one zone.
import { getJson } from "./api.js";
import { create, createWrappingTable, createNodeLink, createRow, createVideoLink, joinChildren, updateChildren } from "./dom.js";
import { compareNames, formatCount } from "./format.js";
import { health } from "./health.js";
import { startPolling } from "./polling.js";

const pageSize = 100, totalFragments = 12, dataFragments = 8;

/** @param {Api.VideoAtRisk} video */
function createRiskBadge({ available_fragments: availableCount, required_zone: zone }) {
  const failureCount = availableCount - dataFragments + 1;
  if (failureCount <= 1) return create("span", "badge down", failureCount === 1 ? "Stops with the next failure" : "Cannot be played");
  return create("span", "badge", zone ? `Stops without zone ${zone}` : `Stops with ${failureCount} more failures`);
}

/** @param {Api.VideoAtRisk} video */
function createRiskRow(video) {
  const fragments = Array.from({ length: totalFragments }, (_, index) => create("i", index < video.available_fragments ? "available" : ""));
  return createRow(create("span", {}, createVideoLink(video.id), !video.current && create("span", "muted", " (retained version)")), createRiskBadge(video),
    create("span", "fragments", ...fragments, `${video.available_fragments} of ${totalFragments}`),
    create("span", "names", ...(video.unavailable_nodes ? joinChildren(video.unavailable_nodes.toSorted(compareNames).map(createNodeLink), ", ") : ["–"])));
}

/** @param {Api.RiskList} list @param {boolean} isFirstPage */
function createList({ videos, stale, next_after: next, unlisted_count: unlistedCount = 0 }, isFirstPage) {
  const isComplete = isFirstPage && !next && !stale && unlistedCount === 0;
  return [
    create("div", { className: "notice warning", hidden: !stale }, "A node or a disk has changed, and the videos are being counted again. The list may be incomplete."),
    create("div", { className: "notice warning", hidden: unlistedCount === 0 }, `The list has no room for ${formatCount(unlistedCount, "more video")}.`),
    videos.length > 0 ? createWrappingTable(["Video", "Playback", "Fragments", "Unavailable on"], videos.map(createRiskRow)) :
      create("p", "empty", isComplete ? "No video is at risk: each has all 12 fragments." : "This page has no videos."),
    create("div", { className: "actions", hidden: isFirstPage && !next },
      !isFirstPage && create("a", { className: "button", href: "#/risk" }, "First page"),
      next && create("a", { className: "button", href: `#/risk/${next}` }, "Next page")),
  ];
}

/** @param {string} after @param {AbortSignal} signal */
export function createRiskPage(after, signal) {
  const card = create("section", "card risk", create("p", "empty", "Loading…"));
  startPolling(card, async () => {
    if (health.leaderless || health.catalog_unavailable) {
      return updateChildren(card, create("p", "empty", `Unknown while ${health.leaderless ? "no controller leads" : "the catalog is unavailable"}. The `,
        create("a", { href: "#/fleet" }, "fleet page"), " shows which servers are down."));
    }
    const list = await getJson(`/v1/videos-at-risk?${new URLSearchParams({ after, limit: String(pageSize) })}`, signal);
    updateChildren(card, ...createList(/** @type {Api.RiskList} */ (list), after === ""));
  }, 3000, signal);
  return create("div", "stack", create("div", "title", create("h1", {}, "Videos at risk"), create("span", "muted", "Playback needs 8 of 12 fragments. The fewest come first.")), card);
}
