# A release omitted two licenses

**Found by** a model-run check of the release archives.

**Symptom** The sections of `mpb` and `cupwriter` in `THIRD_PARTY_LICENSES` were empty.

**Cause** Their file is named `UNLICENSE`, which `deploy/release.sh` did not match, and the script accepted a module without any file.

**Fix** It matches that name, and fails for a module without a license file.

**Test** No Go test. The script's new check failed with the old pattern, and passes with the new one.

**Cost** None.
