# links_and_downloads_copy_manifest

**Found by** a model-run check of the limits.

**Symptom.** With `--memory-bytes 256MiB`, 1,000 requests for a long ladder's poster took up to 1,898 MiB, and 100 slow downloads up to 2,213 MiB.

**Cause.** Unless a stream had opened the version, each file link, download and S3 read decoded a manifest of its own, which nothing counted.

**Fix.** They share one read and its result, which counts in the table of versions. It stays while a download holds it, and for 30 s after its last use. Each caller keeps its own placement,
so no stream trusts one from the trash or from an old lookup. Such manifests are evicted before those of streams, and cause no refusal. They are also [smaller](manifest_is_reread_for_most_segments.md).

**Test.** `TestDownloadsShareOneManifest`, `TestDownloadsEvictNoVersionOfStreams`. The script's peaks are now 235 and 229 MiB.

**Cost.** A video that is downloaded first and played then has its manifest read and held twice, because a start must not wait for a read of a lower class.
Downloads in progress of many different videos take memory from the segment cache, and are not refused when that runs out.

**What failed.** Nothing was tried before.
