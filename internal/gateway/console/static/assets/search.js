// The library's list: IDs that start with the text, which are found at once in any catalog, and
// then those that contain its words, which bounded scans find.
import { getJson } from "./api.js";

const pageSize = 50, maxScansPerPage = 5;

export class VideoSearch {
  /** By ID, in the order of display. @type {Map<string, Api.Video>} */
  videos = new Map();
  /** Where the list by prefix continues; undefined at its end. @type {string | undefined} */
  listAfter = "";
  /** Where the scan continues; undefined at its end. @type {string | undefined} */
  scanAfter;
  scannedCount = 0;

  /** @param {string} text is empty for all videos @param {AbortSignal} signal */
  constructor(text, signal) {
    this.text = text;
    this.signal = signal;
    this.scanAfter = text ? "" : undefined;
  }

  get isScanning() {
    return this.listAfter === undefined && this.scanAfter !== undefined;
  }

  /** Loads about pageSize more videos. @param {() => void} onProgress is called before each scan */
  async loadMore(onProgress) {
    const expectedCount = this.videos.size + pageSize;
    if (this.listAfter !== undefined) {
      const { videos } = await this.requestPage("/v1/videos", { search: this.text, after: this.listAfter, limit: String(pageSize + 1) });
      this.listAfter = videos.length > pageSize ? videos[pageSize - 1].id : undefined;
    }
    for (let scanCount = 0; this.isScanning && scanCount < maxScansPerPage && this.videos.size < expectedCount; scanCount++) {
      onProgress();
      const result = await this.requestPage("/v1/search", { text: this.text, after: this.scanAfter ?? "", limit: String(pageSize) });
      this.scanAfter = result.next_after;
      this.scannedCount += result.scanned_count;
    }
  }

  /** @param {string} path @param {Record<string, string>} parameters */
  async requestPage(path, parameters) {
    /** @type {Api.SearchResult} */
    const result = await getJson(`${path}?${new URLSearchParams(parameters)}`, this.signal);
    for (const video of result.videos.slice(0, pageSize)) this.videos.set(video.id, video);
    return result;
  }
}
