# S3 keys and videos

**Problem.** The keys of a prefix are a log, and its video is a catalog record. The log kept only the list (snapshot) of its last commit, and showed it only while that version was current. Every other writer of the video, and every other directory with its ID, made the two disagree.

## The keys are a function of both states

| The video | The keys |
| --- | --- |
| The current version has a snapshot in this log | That snapshot, with the later changes |
| The last delete came through a key, and its version is in the trash | That snapshot without the key, with the later changes |
| Otherwise | The staged objects |

- **A snapshot is kept while its version is stored,** so a rollback or undelete needs no write of the log. A ladder's snapshot has 10,800 objects, and a checkpoint is one object of limited size. The snapshot of a retained version therefore stays in the last checkpoint that had it, whose pack is kept and read on demand. Readers take the newest packs first, and stop at a checkpoint.
- **The record in the trash names the deleted key.** A log entry before the delete would make a takedown need 12 nodes with free space. One after it would hide all keys for a moment, in which a parallel `aws s3 mv` fails.
- **A commit over the trash either replaces the video or restores it.** With new media it may serve no remaining object. Without, each entry must follow the delete, whose record has the log's position, unless one has the content of a deleted entry and is [no backup](bugs/s3_copied_entry_revives_video.md). Dropping the remaining objects from the commit instead would end acknowledged keys.
- **A staged deletion names the version and order that it saw.** An undelete or rollback leaves it without effect, unless the snapshot's commit was still in progress then.
- **The owner of a version is the log that has its snapshot.** A field in the record would not cover the versions of v0.8.0. Each rule of each bucket maps one directory to an ID, so a write that replaces a version without keys in its own directory reads that many logs. Other writes read none.
- **Whether a commit succeeded** is read from its intent, and after that from the version's record or removal. An adoption or purge of uncommitted files also leaves those, so the video must have had a later write too.

## Idempotency keys

A commit stores its receipt with the video, also if it changes nothing. A discard or a write of a bucket has a pack of its own, whose commit stores the receipt. Writes of buckets are conditional on the log's last pack, because a receipt must not report a creation that has lost a race.

## A write and the deletion of its bucket

They are in different logs, so each must find the other. The deletion marks the bucket, aborts the pending uploads of its logs and commits, checks that it is empty, and removes it if the mark is unchanged. A pack reads the bucket after it has registered its intent, and removes a mark before it commits. A check beside the upload, as before, can precede the intent.

## Cost

- One catalog read for each pack is now serial. 1,000 PUTs of 250 kB on 10 connections took 3.9, 3.5 and 3.5 s, and 3.2, 3.7 and 3.4 s with a gateway of v0.8.0 (alternating runs, all nodes on 4 cores, one metadata member).
- A deletion of a bucket writes two packs, and reads each of its directories.
- A retained version with over 16 objects keeps one pack. A log with uncommitted changes keeps one empty pack.
- A GET from the trash reads the manifest, and looks the video up once a second.
- Keys in the trash and snapshots of retained versions need format level 6. Earlier commits have lost their snapshots, so a rollback to one lists no keys, and its delete gets 409 ([open](bugs/s3_rollback_to_old_version_omits_keys.md)).

## Test

`TestKeysAndVideosFollowTheModel` in `test/s3` runs 8 seeds of random S3 calls in three directories of one ID, with uploads, rollbacks, deletes, undeletes and erasures through `/v1/`, before and after a rebuild without a backup. After each step it compares the video, all listings and an object. It is sequential for each ID; the recorded history covers concurrency.
