// Identifies a file by all of its bytes. crypto.subtle needs HTTPS, and the whole file in memory.

const chunkBytes = 4 << 20;

/** A round of MurmurHash3. @param {number} state @param {number} word @param {number} multiplier is odd */
function mixWord(state, word, multiplier) {
  word = Math.imul(word, multiplier);
  state ^= Math.imul((word << 15) | (word >>> 17), 0x1b873593);
  return (Math.imul((state << 13) | (state >>> 19), 5) + 0xe6546b64) | 0;
}

/** Returns a 64-bit checksum, which is not cryptographic. @param {Blob} file @param {AbortSignal} signal */
export async function computeFingerprint(file, signal) {
  let low = 0, high = 0;
  for (let offset = 0; offset < file.size; offset += chunkBytes) {
    signal.throwIfAborted();
    const padded = await new Blob([file.slice(offset, offset + chunkBytes), new Uint8Array(3)]).arrayBuffer();
    const words = new Int32Array(padded, 0, padded.byteLength >> 2);
    for (let index = 0; index < words.length; index++) {
      low = mixWord(low, words[index], 0xcc9e2d51);
      high = mixWord(high, words[index], 0x85ebca6b);
    }
  }
  return `${low >>> 0}-${high >>> 0}`;
}
