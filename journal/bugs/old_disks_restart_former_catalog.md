# Disks from before a change of members restart the old catalog

Open.

**Found by** a model-run check of [online changes of members](../catalog-growth.md).

**Trigger.** Every voter of a former configuration starts on a disk from before the change or on an empty one, and a majority has data. Their `identity.json` lists no later member, and no later member that knows them runs.
For a catalog that grew from one member, one restored disk suffices.

**Symptom.** A catalog grew from 1 member to 3, and only the first restarted, on its old disk. In one run each, the answers were the same whether the other nodes had restarted or kept running.

| Step | What a user sees |
| --- | --- |
| The old disk starts. | A later upload gets 404, a deleted video downloads, a new upload succeeds, and health is ok. |
| The later members start. | The same answers. They wait for the first to "load the newest configuration", which it never does while it has a leader. Health is critical. |
| The first member restarts. | The upload to the old catalog gets 404. From reading, each shard continues with the log of the higher term and index, so the later members' writes can disappear instead. |
| `vodstore catalog rebuild` | The uploads of both histories exist, and the deleted video does not. |

A rebuild before the later members start recovers the same, but they then stay outside the catalog.

**Cause.** Nothing that these members can reach shows the change. The other nodes do not notice either: a restore is safe because its command begins an incarnation and a rebuild, while an old disk has the current incarnation.
A storage node triggers a rebuild only if the catalog has never assigned its ID.

From reading: the files of unknown versions are kept, which is why a rebuild works. But the old catalog also runs its expiries, so it can destroy a version that was rolled back to or undeleted since.

**Test.** `TestDiskFromBeforeAChangeOfMembersServesNoOldCatalog` is expected to fail. It also requires that the rebuild recovers the writes.
`TestOldDisksWaitForTheMembersThatTheIdentityLists` passes with an edited `identity.json`.

| Option | Why it was not built |
| --- | --- |
| Begin an incarnation with each change | Requests get 503 during its rebuild, and a storage node learns the incarnation from the catalog at its start. |
| Members rewrite `identity.json` | The credentials may be read-only, and a machine's snapshot restores them with the disk. |
| A change waits until `identity.json` is edited | The same snapshot defeats it. |
| Gateways announce the members that they know | They forget them in a restart. |
| A leader closes its shard when it sees a newer committed configuration | It acts only once a later member runs, and a wrong detection stops the catalog. It would remove the second and third rows above. |
| Storage nodes keep the plan in their rosters, and a restarted catalog stays closed until enough of them confirm it | This would close the case. It needs a new stored format, and makes every start without a leader wait for storage nodes. |
