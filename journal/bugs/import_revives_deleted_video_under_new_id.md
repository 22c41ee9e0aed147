# import_revives_deleted_video_under_new_id

**Found by** a model-run check of the clients.

**Symptom.** Video `show` was deleted. When its directory got a second playlist, `import` stored it again as `show-ep1`. The reverse happened too.

**Cause.** A package's ID depends on the playlists beside it, and deletes were found by the present ID only.

**Fix.** Before it creates a package's video, `import` checks the receipts and the cluster for the other IDs that the package can have, and omits it if that video was deleted or changed. An index of receipts by key was rejected: it needs the work directory, and would also block an import with another `--prefix`.

**Test.** `TestAccess/Import/ChangedID`.

**Cost.** One more lookup for a new package. Without a receipt, the delete of a directory's ID omits every new playlist in it for 90 days. A video that was not deleted or changed is still stored under the second ID too.
