# One deny list for each video ID

**Problem.** A hide rewrote the patterns of every stored version. Five open bugs followed from that: nothing remembered a hidden name once its versions were gone,
so an import published it again, and a repeated hide could not be told from a misspelled one; a hide of many versions needed several transactions; and exclusions that
accumulated in unreadable versions made later takedowns inexact. The command line had 64 lines of spelling heuristics, and sent up to four requests for one hide.

**Design.** `video.DenyList` is one catalog key and one marker. Serving reads it in the transaction that reads the version's patterns, so it costs no round trip.
Its states are ordered by (incarnation, sequence), without a clock, and a rebuild takes the latest.

| Question | Options | Choice |
| --- | --- | --- |
| Does a publish end the hide in retained versions? | Yes, which is simplest. Entries scoped to versions. Copy the hide into those versions' patterns first. | Copy. The usual reason for a hide is one version's content: hide, upload a corrected poster, publish. Running streams and a rollback must not get the old one. Scoped entries are lost when a track edit copies patterns. The copy is the only write to several versions, and a publish may be refused if it exceeds a transaction. |
| Publish one file below a hidden directory | Expand the entry into paths. Ordered allow and deny rules. Exceptions in the entry. | Exceptions. Expansion forgets the files of purged versions, and an ordered `allow *` ends the hides of files that the current version lacks. |
| A delete | Clears the list, or keeps it | Keeps it. `import --reimport` and an upload that follows a delete bring back the same files, and no order between deletes and lists is needed. A reused ID gets a warning. The cost is one key for each ID that ever had an edit. |
| A pattern that matches nothing | Apply the others and fail. Report it in a 200. Refuse all. | Refuse all with 422, because an error must have no effect. The command line repeats the request without the named patterns, which needs no parameter that a v0.7.0 gateway lacks. |
| A hide during a rebuild | A list that merges concurrent states. The existing pending `Hiding`. | The `Hiding`, which the controller adds to the recovered list before the rebuild ends. Its entries are marked unverified, so that a repetition still finds a misspelling. |
| The rolling upgrade | Refuse hides. Write both forms. Write only the old form. | Only the old form, in one transaction. With both, a publish through an old gateway would succeed and leave the file hidden on the new ones. |
| Hides of v0.7.0 | Seed the list, or keep a guard | A guard in `import` and in skipped uploads, for videos whose patterns were edited before their list existed. |

**Wrong guesses.** The plan was to seed the list from stored exclusions. Nearly all hides of v0.7.0 left no exclusion, only a shorter list of patterns, in which a hidden file
looks like one that was never published. The first `Hide` dropped every entry that a new one covered; then hiding and publishing `*` forgot a hidden file that the current version lacked. It now does so only when the list is full.

**Key.** `a/<id>/<zero version>`. Backups, restores, the quarantine of undecodable keys and the scans of witnesses' markers already cover that prefix, in v0.7.0 too.

**Measured.** Median of 10 hides of one of 20 public files, with 12 storage nodes and 3 members on 6 cores that other tests shared; three alternating runs of each release.

| Versions | v0.7.0 | Deny list |
| --- | --- | --- |
| 1 | 27, 28, 26 ms | 23, 20, 27 ms |
| 100 | 722, 550, 722 ms | 353, 218, 327 ms |

A hide still reads the manifest of each version that has public files, to report them. The product code grew by about 340 lines instead of shrinking by the estimated 200:
publishes, whole lists and the rolling upgrade still need the encodings of a version's patterns.

**Found by model-run tests afterwards.** A whole list that was set while the current version was unreadable added nothing to the deny list, so the next upload published the files again; the version's patterns now go on the list, with the new list as exceptions.
A hide of a key without a file link succeeded without an effect, and an upload that referenced a hidden file served it without a warning.
Each hide writes the whole list: 1,000 single hides of one video left 225 MiB of markers, against 1,279 MiB in v0.7.0 (one run each).
