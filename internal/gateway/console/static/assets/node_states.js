// What the console derives from a node's description.
import { formatCount } from "./format.js";

/** A draining or drained node that does not answer is down. @param {Api.Node} node */
export function getShownState(node) {
  return node.down ? "down" : node.state;
}

/** A large cluster without a controller has none, nor has a node that never answered the leader. @param {Api.Node} node */
export function hasStatistics(node) {
  return Boolean(node.disks) || node.service_model.channels > 0;
}

/** Reports whether the disk's copies cannot be read. @param {Api.Disk} disk */
export function isUnavailable({ state }) {
  return state === "failed" || state === "hung";
}

/** A disk that an operator drains has no fault. @param {Api.Node} node */
export function hasDiskFault({ down, disks = [] }) {
  return !down && disks.some(({ writable, state }) => !writable && state !== "draining" && state !== "drained");
}

/** Returns a text such as "1 failed disk, 2 full disks", or "". @param {Api.Node} node */
export function describeDiskFaults({ down, disks = [] }) {
  const byState = Map.groupBy(down ? [] : disks.filter((disk) => !disk.writable), (disk) => disk.state ?? "unwritable");
  return [...byState].map(([state, { length }]) => formatCount(length, `${state} disk`)).join(", ");
}
