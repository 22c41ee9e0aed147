# console_resume_joins_files

**Found by** a model-run check of the console.

**Symptom** A stored video had the start of one file and the rest of another.

**Cause** An upload was resumed by the file's name, size and modification time.

**Fix** The key has a 64-bit checksum of all bytes. `crypto.subtle` could not provide a SHA-256, because it needs HTTPS and the whole file in memory.

**Test** `TestStalePages/Resume` in `test/console`.

**Cost** The browser reads the file once before it uploads it.
