# import_omits_undeleted_video

**Found by** the black-box check of the clients and connectors.

**Symptom** After an undelete, every import reported the video as changed.

**Cause** An import during its time in the trash had written a receipt without a SHA-256, which differs from any content.

**Fix** Such a receipt is disregarded while the video exists.

**Test** `TestImportKeepsTakedownsAndWholeVideos/undeleted`.

**Cost** One download for the comparison.
