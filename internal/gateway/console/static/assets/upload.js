// The list of uploads. They run one at a time, and continue while the user visits other pages.
import { formatIfMatch, formatVideoPath, getJson, getJsonUnless, hasStatus } from "./api.js";
import { askConfirmation, create, setChildren, showNotice, sleep, waitForEvent } from "./dom.js";
import { describeError } from "./errors.js";
import { describeLostPublicFiles } from "./files.js";
import { describeVersion, formatBytes, formatTime } from "./format.js";
import { maxAttempts, sendFile } from "./tus.js";

// An upload starts by itself after this time, unless the user has begun to edit its ID.
const startDelaySeconds = 5;

export const uploadList = create("div", "uploads");
let queue = Promise.resolve();
let pendingCount = 0;
addEventListener("beforeunload", (event) => pendingCount > 0 && event.preventDefault());

/** Runs task after all earlier ones. @template Result @param {() => Promise<Result>} task */
function enqueueTask(task) {
  const result = queue.then(task);
  queue = result.then(() => {}, () => {});
  return result;
}

class UploadEntry {
  controller = new AbortController();
  idInput = create("input", {
    ariaLabel: "Video ID", required: true, maxLength: 128, spellcheck: false, pattern: "[A-Za-z0-9][A-Za-z0-9._\\-]*",
    title: "Letters A to Z, digits, dots, hyphens and underscores, starting with a letter or a digit",
  });
  form = create("form", { onsubmit: (event) => event.preventDefault() }, create("span", "muted", "ID"), this.idInput, create("button", "primary", "Upload"));
  button = create("button", { className: "quiet", onclick: () => this.remove() }, "Cancel");
  message = create("div", "muted");

  /** @param {File} file */
  constructor(file) {
    this.file = file;
    this.bar = create("progress", { max: file.size || 1, value: 0, hidden: true });
    this.element = create("div", "card upload", create("strong", {}, file.name), this.button, this.form, this.bar, this.message);
  }

  remove() {
    this.controller.abort();
    this.element.remove();
  }

  /** Is remove after the last byte, when the gateway may store the file in any case. @param {string} id */
  removeUnconfirmed(id) {
    this.remove();
    showNotice(`All of ${this.file.name} had been sent. Check whether it was stored as ${id}.`, "bad");
  }

  /** Returns when the file is stored, and rejects when it is cancelled. After a failure the user can try again. */
  async run() {
    const { signal } = this.controller;
    for (let isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        await (isFirstAttempt ? this.proposeId() : waitForEvent(this.form, "submit", signal));
        this.showForm(false, "Waiting for earlier uploads");
        return this.showResult(await enqueueTask(() => this.transferFile(this.idInput.value)));
      } catch (error) {
        signal.throwIfAborted();
        // No attempt can have stored a file that is refused for its content or its precondition.
        if ([412, 413, 415, 422].some((status) => hasStatus(error, status))) this.button.onclick = () => this.remove();
        this.showForm(true, create("span", "bad", describeError(error)));
      }
    }
  }

  /** Returns when the user has accepted an ID, or has left the derived one alone. */
  async proposeId() {
    const { signal } = this.controller;
    this.idInput.disabled = true;
    /** @type {{id: string}} */
    const { id } = await getJson(`/v1/derived-id?${new URLSearchParams({ name: this.file.name })}`, signal).finally(() => (this.idInput.disabled = false));
    this.idInput.value = id;
    const submitted = waitForEvent(this.form, "submit", signal);
    let isEdited = false;
    this.idInput.onfocus = () => {
      isEdited = true;
      this.message.textContent = "Press Upload when the ID is right.";
    };
    this.message.textContent = `Starts in ${startDelaySeconds} seconds, unless you edit the ID.`;
    await Promise.race([submitted, sleep(1000 * startDelaySeconds, signal).then(() => isEdited && submitted)]);
  }

  /** @param {boolean} isShown @param {Node | string} message */
  showForm(isShown, message) {
    this.form.hidden = !isShown;
    this.bar.hidden = isShown;
    this.button.hidden = false;
    setChildren(this.message, message);
  }

  /** @param {string} id */
  async transferFile(id) {
    const { file, controller: { signal } } = this;
    this.message.textContent = "Starting";
    return sendFile({
      file, id, signal, precondition: await this.choosePrecondition(id),
      onProgress: (sentBytes) => {
        this.bar.value = sentBytes;
        this.message.textContent = sentBytes < file.size ? `${formatBytes(sentBytes)} of ${formatBytes(file.size)}` : "Storing fragments";
        this.button.hidden = sentBytes === file.size;
        if (this.button.hidden) this.button.onclick = () => this.removeUnconfirmed(id);
      },
      onRetry: (error, attempt) => this.showForm(false, create("span", "warning", `${describeError(error)} Retrying: attempt ${attempt} of ${maxAttempts}.`)),
    });
  }

  /** Returns the header that limits the upload to what the user has agreed to replace.
   * @param {string} id @returns {Promise<Record<string, string>>} */
  async choosePrecondition(id) {
    /** @type {Api.Video | undefined} */
    const existing = await getJsonUnless(formatVideoPath(id), 404, this.controller.signal);
    if (!existing) return { "If-None-Match": "*" };
    const warning = await describeLostPublicFiles(id, this.controller.signal), details = warning && create("p", "notice warning", warning);
    this.controller.signal.throwIfAborted();
    if (!(await askConfirmation(`${id} exists. Replace ${describeVersion(existing)} with ${this.file.name}?`, "Replace", { details }))) throw new Error(`${id} was not replaced. You can choose another ID.`);
    return formatIfMatch(existing.version);
  }

  /** @param {Api.Video} video */
  showResult(video) {
    this.bar.hidden = true;
    Object.assign(this.button, { hidden: false, textContent: "Dismiss", onclick: () => this.remove() });
    setChildren(this.message, "Stored as ", create("a", { href: `#/videos/${video.id}` }, video.id),
      video.replaced && create("p", "warning", `It replaced the version of ${formatTime(video.replaced.created_at)}, to which the video's page can roll back.`),
      ...(video.warnings ?? []).map((warning) => create("p", "warning", warning)));
    dispatchEvent(new Event("videouploaded"));
  }
}

/** @param {File[]} files */
export function enqueueUploads(files) {
  for (const file of files) {
    const entry = new UploadEntry(file);
    uploadList.append(entry.element);
    addEventListener("signout", () => entry.button.click(), { signal: entry.controller.signal });
    pendingCount++;
    Promise.race([entry.run(), waitForEvent(entry.controller.signal, "abort")]).finally(() => pendingCount--);
  }
}
