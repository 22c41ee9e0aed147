# The restrictions of an ID are one value

The mirror, the failback, the export, the salvage and the adoption each copied some takedowns of a video, by their own
rules, and most attached them to the current version. So each lost others, above all for an ID without a current version.

`videostate.Restrictions` now has the deletes, purges, availability and deny list of an ID with their orders. `Merge`
is for two histories whose order is unknown, and permits only what both do. `Catalog.ApplyRestrictions` adds the value to
an ID in steps, each with markers, and never ends a restriction or destroys a deleted video.

| State of the ID | Where its availability is |
| --- | --- |
| A current version | In that record, as before |
| In the trash | In each entry. A change keeps the entry's commit order, so that it stays in the trash and no link gap is lost, and sets `Deletion.ChangeOrder`, by which a rebuild finds the later record. |
| Deleted, without any record here | In `DenyList.Held`, for the retention of the trash. The deny list already had markers, backups and a rebuild. |

A delete that arrives after a later upload splits the video: the later versions get a new `FirstCreatedAt`, as if they
had followed the delete, and the earlier ones become an entry of the trash.

Rejected: committing a restricted entry again with a higher order. A rebuild would have needed no change, but an
undelete derives from that order which links belong to other videos. Replacing the deleter on a second delete was
rejected too: a script's late delete would then make an operator's earlier one undoable by the script's name.
