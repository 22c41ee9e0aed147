# Accidental replacement

**Problem.** On 7cb0049 four ordinary actions replaced a video silently: uploading two directories that
each have an `Episode 1.mp4`; the console's own ID derivation (`Фильм 2.mp4` became `2`); a tus part
with `Upload-Concat`, which tusd ignores when the extension is off; and a killed producer on standard
input. The replaced version stayed on disk for a day, but nothing could bring it back.

| Option | Outcome |
| --- | --- |
| Make derived IDs unique with a hash of the path or content | Rejected: it changes every derived ID, so repeating an old upload would store a second copy |
| Look the ID up in the client, then upload | Rejected: the window is as long as the upload |
| Detect a truncated stream | Impossible in general: Matroska and MPEG-TS from a pipe have no end marker |
| Implement tus concatenation | Not done: parts may reach different gateways. The header is refused |
| Check `If-Match` and `If-None-Match` in the commit | Chosen. The commit already compared the current record's revision, so it costs no further write |

The condition is also checked before the body is read, so refusing 1 GB takes 4 ms.

**Lost responses.** A repeated conditional write fails against its own first attempt. Inside the gateway the
upload's intent records the commit and the replaced record, so a repetition returns the same answer. The Go client
accepts a 412 after a repeated attempt if the stored SHA-256 is its own. A conditional delete or rollback
whose response is lost still reports 412.

**Rollback** moves a record between two keys and no fragment. It broke an assumption of expiry, which
retired a scanned version by its name, and would have deleted one that a rollback had just made current. Expiry
and purge now require the expiry time that they read. A rollback also refuses an expired version, which
leaves a controller of 7cb0049 only the moment of expiry for that race.

**Timings** at a736d2d: median of 3 in ms, 12 local storage nodes, a shared 32-core machine at load 14. curl and the
command line include about 15 and 50 ms of process start; the console's time is until its card shows.

| Operation | curl | Command line | Go client | Console |
| --- | --- | --- | --- | --- |
| Refuse 1 GB | 17 | 62 | 4 | |
| List 2 / 500 versions | 18 / 20 | 50 / 77 | 2 / 9 | 76 / 76 |
| Roll back among 2 / 500 | 20 / 23 | 62 / 63 | 6 / 6 | |
| Purge 2 / 500 | 24 / 222 | 65 / 237 | 9 / 193 | |
