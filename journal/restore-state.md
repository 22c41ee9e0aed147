# What a repeated restore remembers

The first repeatable restore kept one digest of all restrictions in the cluster, and stored its deletes like a client's.
It could not tell its own delete from a client's, a second takedown from the first, or its own earlier copy from other
content. Both sides now record the missing facts.

| Where | What | Used for |
| --- | --- | --- |
| A record of the export | `orders`: the source's orders of the delete, the availability and the hides | An equal takedown with another order is new. |
| A record of the export | `history`: the SHA-256 of up to 1,000 replaced and 1,000 deleted versions | A delete covers the copy of an earlier restore. |
| A record of the export | `history.purged`: the SHA-256 of purged versions | A restore purges the copy of an earlier one. |
| The ID's deny list | A digest each of the restored availability and hides, and the export's order of the restored delete | A client's later publish or undelete stands. |
| The ID's deny list | The cluster's order of the restore's delete, and whether that delete is pending | A later record supersedes only that delete, and the next run completes a failed one. |
| The ID's deny list | The period before the restore's upload, which overwrites it | An interrupted `--replace` keeps the cluster's period. |

A restore marks a delete as pending, sends the `DELETE`, and confirms it. It withdraws the video only if the token lacks
the scope, because a later upload would inherit the withdrawal from the trash. A later record also ends the
availability of a deleted video that the cluster has never stored: no client can have set it.

**Cost:** The export and the restore each send one more lookup for each video, and the export one more read of the bucket
for a new ID. A restored delete takes two more writes. A repeated restore writes nothing for an unchanged video.

**Rejected:** Marking each restored version in the cluster would also work for the records of v0.8.0, but would give
every restored video a deny list, which never expires. Such a record of a delete instead fails on other content, until
`--replace` deletes that.
