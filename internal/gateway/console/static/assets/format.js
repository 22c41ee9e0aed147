/** Puts storage-2 before storage-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US", Math.abs(value) >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 });
}

/** @param {number} count @param {string} noun whose plural ends with s */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number | undefined} value @param {(value: number) => string} format */
export function formatOptional(value, format) {
  return value === undefined ? "unknown" : format(value);
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 5);
  return `${formatNumber(bytes / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

/** @param {number} fraction */
export function formatPercent(fraction) {
  const percent = 100 * fraction;
  return `${percent >= 1 ? Math.round(percent) : Number(percent.toFixed(3)).toLocaleString("en-US", { maximumSignificantDigits: 2 })}%`;
}

/** @param {number} seconds */
export function formatLatency(seconds) {
  return seconds < 1 ? `${formatNumber(1000 * seconds)} ms` : `${formatNumber(seconds)} s`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const rounded = Math.round(seconds);
  const pad = (/** @type {number} */ part) => String(part).padStart(2, "0");
  const minutes = Math.floor(rounded / 60);
  return `${minutes >= 60 ? `${Math.floor(minutes / 60)}:${pad(minutes % 60)}` : minutes}:${pad(rounded % 60)}`;
}

/** @param {string} time */
export function formatTime(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

/** @param {number} seconds */
export function formatAge(seconds) {
  return seconds < 120 ? `${Math.floor(seconds)} s` : seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** @param {Api.Video | Api.Version} record */
export function describeVersion({ version, created_at: createdAt }) {
  return `version ${version.slice(0, 8)} of ${formatTime(createdAt)}`;
}
