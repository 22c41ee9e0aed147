// SHA-256 (FIPS 180-4) of a file. crypto.subtle needs HTTPS, and the whole file in memory.

const chunkBytes = 4 << 20, blockBytes = 64;

/** @type {number[]} */
const primes = [];
for (let candidate = 2; primes.length < 64; candidate++) {
  if (primes.every((prime) => candidate % prime)) primes.push(candidate);
}
const initialState = Int32Array.from(primes.slice(0, 8), (prime) => (Math.sqrt(prime) % 1) * 2 ** 32);
const roundConstants = Int32Array.from(primes, (prime) => (Math.cbrt(prime) % 1) * 2 ** 32);

/** @param {number} word @param {number} bitCount */
function rotateRight(word, bitCount) {
  return (word >>> bitCount) | (word << (32 - bitCount));
}

/** @param {Int32Array} state @param {DataView} blocks */
function compressBlocks(state, blocks) {
  const words = new Int32Array(64);
  for (let offset = 0; offset < blocks.byteLength; offset += blockBytes) {
    for (let index = 0; index < 16; index++) words[index] = blocks.getInt32(offset + 4 * index);
    for (let index = 16; index < 64; index++) {
      const x = words[index - 15], y = words[index - 2];
      words[index] = words[index - 16] + (rotateRight(x, 7) ^ rotateRight(x, 18) ^ (x >>> 3)) + words[index - 7] + (rotateRight(y, 17) ^ rotateRight(y, 19) ^ (y >>> 10));
    }
    let a = state[0], b = state[1], c = state[2], d = state[3], e = state[4], f = state[5], g = state[6], h = state[7];
    for (let index = 0; index < 64; index++) {
      const t1 = (h + (rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25)) + ((e & f) ^ (~e & g)) + roundConstants[index] + words[index]) | 0;
      const t2 = ((rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22)) + ((a & b) ^ (a & c) ^ (b & c))) | 0;
      h = g, g = f, f = e, e = (d + t1) | 0, d = c, c = b, b = a, a = (t1 + t2) | 0;
    }
    state[0] += a, state[1] += b, state[2] += c, state[3] += d, state[4] += e, state[5] += f, state[6] += g, state[7] += h;
  }
}

/** Returns the digest in hexadecimal. @param {Blob} file @param {AbortSignal} signal */
export async function computeDigest(file, signal) {
  const padding = new DataView(new ArrayBuffer(Math.ceil((file.size + 9) / blockBytes) * blockBytes - file.size));
  padding.setUint8(0, 0x80);
  padding.setBigUint64(padding.byteLength - 8, 8n * BigInt(file.size));
  const padded = new Blob([file, padding]), state = initialState.slice();
  for (let offset = 0; offset < padded.size; offset += chunkBytes) {
    signal.throwIfAborted();
    compressBlocks(state, new DataView(await padded.slice(offset, offset + chunkBytes).arrayBuffer()));
  }
  return Array.from(state, (word) => (word >>> 0).toString(16).padStart(8, "0")).join("");
}

/** Returns the value of a digest field (RFC 9530). @param {string} digest in hexadecimal */
export function formatDigestField(digest) {
  return `sha-256=:${btoa(digest.replace(/../g, (pair) => String.fromCharCode(parseInt(pair, 16))))}:`;
}
