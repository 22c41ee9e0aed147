# spooled_response_is_not_verified

**Found by** a model-run tester of the core.

**Symptom.** After a bit had flipped on a gateway's spool disk, slow clients got wrong segments and downloads, with 200 and the full length.

**Cause.** Verified bytes went to a spool file, and were read back without a checksum. Uploads checked only for write errors that the kernel had reported.

**Fix.** Every spool file is one type, which keeps a CRC-32C of each 16 KiB in memory, and verifies every read. No user of the directory can obtain a plain file. A response that meets damage ends with a correct prefix.
An S3 commit writes its archive in any order and at any offset. A CRC without its inversions is linear, so each piece adds its own share to its block's CRC, and no write needs a read.
The check of reported write errors is gone, because a page that Linux drops after one now fails its checksum.

**Test.** `TestResponseFromACorruptSpoolEndsWithACorrectPrefix` and `TestFileReturnsItsBytesOrAnError`. Both fail without the comparison.

**Cost.** Writing and reading a cached file once takes 0.51 to 0.53 s for each GB instead of 0.34 to 0.42 (`BenchmarkFile`, three runs each, on a busy machine). A spilled HTTP/1 response is copied through a buffer of 32 KiB, instead of `sendfile`. The checksums take 256 KiB of memory for each GiB.

**What was rejected.** Reading a download's object again after damage would loop on a disk that fails every read. The client resumes instead.
