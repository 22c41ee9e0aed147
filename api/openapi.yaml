openapi: 3.0.3
info:
  title: vodstore
  version: "1"
  description: Any gateway serves the whole API. An acknowledged write is visible to every later /v1/ request and every start. Running streams learn of a delete or a purge within 10 s. A /v1/ request with a query parameter, a JSON field or a condition of a write that its operation does not declare gets 400.
security:
  - token: []

paths:
  /v1/videos:
    get:
      operationId: listVideos
      summary: List videos in ID order
      parameters:
        - {name: after, in: query, description: Start after this ID., schema: {type: string}, allowEmptyValue: true}
        - {name: search, in: query, allowEmptyValue: true, description: "The start of an ID or a file name, in any case. It excludes prefix.", schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}, allowEmptyValue: true}
        - {name: with_cluster_id, in: query, description: Adds cluster_id to the page., schema: {type: boolean}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: One page. A limit above 10000 counts as 10000. A page shorter than the limit is the last.
          content: {application/json: {schema: {$ref: "#/components/schemas/VideoList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    put:
      operationId: uploadVideo
      summary: Store a video, replacing an earlier version atomically
      description: Like every PUT and DELETE, it is refused with 400 if it has Content-Range, Upload-Concat or Upload-Offset.
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {$ref: "#/components/parameters/IfMatch"}
        - {$ref: "#/components/parameters/IfNoneMatch"}
        - {$ref: "#/components/parameters/IfNotDeleted"}
        - {$ref: "#/components/parameters/IfPublicRevision"}
        - {$ref: "#/components/parameters/ReprDigest"}
        - {name: public, in: query, description: Patterns of the unreferenced files of a package that viewers may fetch., schema: {type: array, items: {type: string}}}
        - {name: source_name, in: query, description: "The name from which the ID was derived. If the ID ends with its hash, searches find its words.", schema: {type: string}}
        - {name: entry, in: query, description: "The path in the tar archive of the playlist or MPD to serve. Without it, an archive with several possible titles gets 422, whose detail names the candidates.", schema: {type: string}}
        - {name: available_from, in: query, description: "The upload keeps each bound of the video that it does not name, and gets 409 if the period would then be empty.", schema: {type: string, format: date-time}}
        - {name: available_until, in: query, schema: {type: string, format: date-time}}
        - {name: segment_bytes, in: query, description: Store opaque bytes as a synthetic video with segments of this size., schema: {type: integer, minimum: 1}}
      requestBody:
        description: An MP4, MOV, Matroska, WebM, MPEG-TS or M2TS file, or a tar of a packaged HLS or DASH directory or of the parts of a title.
        required: true
        content: {"*/*": {schema: {type: string, format: binary}}}
      responses:
        "201": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getVideo
      summary: Get the record of a video
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteVideo
      summary: Take a video down, and move it to the trash
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}, {$ref: "#/components/parameters/IdempotencyChallenge"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      responses:
        "204": {description: The video does not exist any more.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/undelete:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    post:
      operationId: undeleteVideo
      summary: Undo a delete; 409 if the ID is in use, 404 if the trash lacks it
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {name: version, in: query, description: "The version of an earlier delete of the ID. By default, the last delete is undone.", schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/trash:
    get:
      operationId: listTrash
      summary: List the deletes that can be undone
      parameters:
        - {name: after, in: query, description: The cursor of the previous page., schema: {type: string}, allowEmptyValue: true}
        - {name: id, in: query, schema: {type: string}}
        - {name: deleted_by, in: query, description: The name of an API token., schema: {type: string}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: One page. The deletes of one ID are adjacent.
          content: {application/json: {schema: {$ref: "#/components/schemas/TrashList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/trash/{id}:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    delete:
      operationId: eraseVideo
      summary: Destroy the versions of an ID that are in the trash
      parameters: [{$ref: "#/components/parameters/IfEntry"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "200":
          description: What was destroyed, which is nothing if the trash lacks the ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/Purge"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/trash/{id}/versions/{version}:
    parameters: [{$ref: "#/components/parameters/VideoID"}, {name: version, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: eraseVersion
      summary: Destroy one version that is in the trash, as a restore does
      description: An undelete then restores the last remaining version of its video. An upload still inherits its availability.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "200":
          description: What was destroyed, which is nothing if the trash lacks the version.
          content: {application/json: {schema: {$ref: "#/components/schemas/Purge"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/buckets:
    get:
      operationId: listBuckets
      summary: List the buckets of the S3 endpoint
      responses:
        "200":
          description: All buckets, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/BucketList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/buckets/{bucket}:
    parameters: [{$ref: "#/components/parameters/Bucket"}]
    put:
      operationId: putBucket
      summary: Create a bucket or change its quota; 409 if it has other rules
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BucketSettings"}}}
      responses:
        "200":
          description: The bucket.
          content: {application/json: {schema: {$ref: "#/components/schemas/Bucket"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteBucket
      summary: Delete a bucket; 409 while it has objects
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/buckets/{bucket}/staged:
    parameters: [{$ref: "#/components/parameters/Bucket"}]
    get:
      operationId: listStaged
      summary: List the prefixes with uncommitted changes
      responses:
        "200":
          description: All such prefixes.
          content: {application/json: {schema: {$ref: "#/components/schemas/StagedPrefixList"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: discardStaged
      summary: Destroy the uncommitted changes and multipart uploads of a prefix
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {name: prefix, in: query, required: true, description: Empty for the keys that match no rule., schema: {type: string}, allowEmptyValue: true}
      responses:
        "204": {description: Discarded.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/buckets/{bucket}/commit:
    parameters: [{$ref: "#/components/parameters/Bucket"}]
    post:
      operationId: commitPrefix
      summary: Make the objects under a prefix the current version of their video; idempotent
      description: 409 if another bucket or prefix has committed the current version, if the video or a playlist is deleted meanwhile, or if a write of an encoder is lost.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CommitRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/changes:
    get:
      operationId: listChanges
      summary: Read the log of writes; 410 if entries after the cursor may be lost
      parameters:
        - {name: after, in: query, description: "The cursor of an earlier page, or now. By default, the page starts at the oldest entry.", schema: {type: string}, allowEmptyValue: true}
        - {name: id, in: query, schema: {type: string}}
        - {name: operation, in: query, schema: {type: array, items: {$ref: "#/components/schemas/Operation"}}}
        - {name: token, in: query, description: The name of an API token., schema: {type: string}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: One page, in commit order for each ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangeList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/site:
    get:
      operationId: getSite
      summary: Show the cluster's role
      parameters:
        - {name: with_mirrors, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/site/promote:
    post:
      operationId: promoteSite
      summary: Make a standby the primary; 409 for another revision
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Promotion"}}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/site/demote:
    post:
      operationId: demoteSite
      summary: Make the cluster a standby, or change the settings of one; 409 for another revision
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StandbyUpdate"}}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/mirror:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getMirrorState
      summary: Wait up to 10 s until a standby has the video's writes; 409 without a mirror
      parameters:
        - {name: cursor, in: query, description: "That of the previous response, so that later writes do not count.", schema: {type: string}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/MirrorState"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/mirror/progress:
    put:
      operationId: putMirrorProgress
      summary: Store the checkpoint of a process of vodstore mirror
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MirrorProgress"}}}
      responses:
        "204": {description: "Stored, unless it is for an earlier role or incarnation of its target."}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteMirrorProgress
      summary: Forget a standby or a former primary that is no longer mirrored
      parameters:
        - {name: target, in: query, required: true, description: Its cluster ID., schema: {type: string}}
      responses:
        "204": {description: Forgotten.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/mirror/deleted-ids:
    get:
      operationId: listDeletedIDs
      summary: List the IDs that have a recorded delete or hidden files, for another site
      parameters:
        - {name: after, in: query, description: The next_after of the previous page., schema: {type: string}, allowEmptyValue: true}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 10000}}
      responses:
        "200":
          description: A page, which may be empty although another follows.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeletedIDList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/mirror/snapshots:
    get:
      operationId: getSnapshots
      summary: Read the state of videos for another site
      parameters:
        - {name: id, in: query, schema: {type: array, maxItems: 32, items: {type: string}}}
        - name: patterns_from
          in: query
          description: Limits the patterns of each snapshot to about 2 MiB. It is `start`, or the `patterns_from` of the receiver's result.
          schema: {type: string}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotList"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: applySnapshots
      summary: Apply another site's state of videos, apart from their bytes
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotList"}}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotResultList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/mirror/videos/{id}:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getStoredVersion
      summary: Read the manifest and the objects of a version for another site
      parameters:
        - {name: version, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The result.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putStoredVersion
      summary: Store another site's version, which is followed by a SnapshotList of its video
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotResult"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/link:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getLink
      summary: Sign a path of a video's playlist, MP4 file or public file
      parameters:
        - {name: type, in: query, allowEmptyValue: true, description: The type mp4 gets 409 unless an MP4 or MOV file was uploaded., schema: {type: string, enum: [hls, dash, mp4, file], default: hls}}
        - {name: file, in: query, allowEmptyValue: true, description: A public file of a package; only for the type file., schema: {type: string}}
        - {name: preview, in: query, description: "The link works whatever the video's availability. It needs the scope upload or download too, and always expires.", schema: {type: boolean}}
        - {name: lifetime_seconds, in: query, description: "By default that of playback_path, and unlimited for the type file.", schema: {type: integer, minimum: 1, maximum: 316224000}}
      responses:
        "200":
          description: The path needs no header and works on every gateway.
          content: {application/json: {schema: {$ref: "#/components/schemas/Link"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/source:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: downloadVideo
      summary: Download the uploaded bytes
      description: The ETag is the quoted version. Supports Range, If-Range and If-Match.
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/versions:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: listVersions
      summary: List the current and the retained versions of a video
      parameters: [{name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}]
      responses:
        "200":
          description: The current version, then up to limit retained ones, the most recently replaced first.
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionList"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: purgeVersions
      summary: Purge all retained versions of a video, which ends their streams
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      responses:
        "200":
          description: What was purged.
          content: {application/json: {schema: {$ref: "#/components/schemas/Purge"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/versions/{version}:
    parameters: [{$ref: "#/components/parameters/VideoID"}, {$ref: "#/components/parameters/Version"}]
    delete:
      operationId: purgeVersion
      summary: Purge one retained version; the current one, and one in the trash, get 409
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "200":
          description: What was purged, which is nothing for an unknown version.
          content: {application/json: {schema: {$ref: "#/components/schemas/Purge"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/versions/{version}/rollback:
    parameters: [{$ref: "#/components/parameters/VideoID"}, {$ref: "#/components/parameters/Version"}]
    post:
      operationId: rollBackVideo
      summary: Make a retained version current, and retain the one that it replaces
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/retained-versions:
    get:
      operationId: getRetention
      summary: Get the space that all retained versions hold
      parameters: [{name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}]
      responses:
        "200":
          description: The totals, and up to limit videos, the largest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionReport"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/public-files:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getPublicFiles
      summary: List the files of a package that no playlist references
      responses:
        "200":
          description: The files of the current version. Viewers can fetch only the public ones.
          content: {application/json: {schema: {$ref: "#/components/schemas/PublicFiles"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPublicFiles
      summary: Replace the patterns of the current version's public files
      description: A full list of hidden files gives 409.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PublicFilesUpdate"}}}
      responses:
        "204": {description: The patterns apply on every gateway.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/hidden-files:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    post:
      operationId: hideFiles
      summary: Add the patterns to the video's list of hidden files
      description: If a pattern matches no file, nothing is hidden and the status is 422. Repeat the request without the patterns in unmatched. A full list gives 409.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}, {$ref: "#/components/parameters/IdempotencyChallenge"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PublicPatterns"}}}
      responses:
        "200":
          description: The files that were public in some version.
          content: {application/json: {schema: {$ref: "#/components/schemas/HiddenFiles"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/tracks:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: listTracks
      summary: List the files from which a video is made
      responses:
        "200":
          description: The files of the current version. A package, transport stream or synthetic video gets 409.
          content: {application/json: {schema: {$ref: "#/components/schemas/TrackList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/tracks/{name}:
    parameters:
      - {$ref: "#/components/parameters/VideoID"}
      - {name: name, in: path, required: true, description: A file name such as 720p.mp4 or film.de.srt., schema: {type: string}}
      - {$ref: "#/components/parameters/IfMatch"}
      - {$ref: "#/components/parameters/IfNoneMatch"}
    put:
      operationId: putTrack
      summary: Add or replace a video, audio or subtitle file, creating the video unless its ID was deleted
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {$ref: "#/components/parameters/ReprDigest"}
        - {name: replace, in: query, description: "If false, a track of this name with other content gives 409.", schema: {type: boolean, default: true}}
        - {$ref: "#/components/parameters/TrackStream"}
        - {$ref: "#/components/parameters/TrackLabel"}
        - {$ref: "#/components/parameters/TrackLanguage"}
        - {$ref: "#/components/parameters/TrackRole"}
        - {$ref: "#/components/parameters/TrackDefault"}
        - {$ref: "#/components/parameters/TrackForced"}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {description: The new version., content: {application/json: {schema: {$ref: "#/components/schemas/Video"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: setTrackAttributes
      summary: Set attributes of an audio or subtitle track of the file
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {$ref: "#/components/parameters/TrackStream"}
        - {$ref: "#/components/parameters/TrackLabel"}
        - {$ref: "#/components/parameters/TrackLanguage"}
        - {$ref: "#/components/parameters/TrackRole"}
        - {$ref: "#/components/parameters/TrackDefault"}
        - {$ref: "#/components/parameters/TrackForced"}
      responses:
        "200": {description: The new version., content: {application/json: {schema: {$ref: "#/components/schemas/Video"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTrack
      summary: Remove a file from a title
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "200": {description: The new version., content: {application/json: {schema: {$ref: "#/components/schemas/Video"}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/search:
    get:
      operationId: searchVideos
      summary: Find the videos whose IDs or source names contain some words
      description: One request scans about 1,000,000 IDs at most, for about 1 s at most.
      parameters:
        - {name: text, in: query, required: true, description: "Words or a file name. Order, case, accents and punctuation are ignored.", schema: {type: string, maxLength: 256}}
        - {name: after, in: query, description: Start after this ID., schema: {type: string}, allowEmptyValue: true}
        - {name: limit, in: query, description: A limit above 1000 counts as 1000., schema: {type: integer, minimum: 1, default: 100}}
      responses:
        "200":
          description: The matches among the scanned IDs, in ID order.
          content: {application/json: {schema: {$ref: "#/components/schemas/SearchResult"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/derived-id:
    get:
      operationId: deriveID
      summary: Get the ID that the command line and the console derive from a file name
      parameters: [{name: name, in: query, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Other names may have the same ID, so upload with If-None-Match.
          content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/origins:
    get:
      operationId: listOrigins
      summary: List the imported videos that have files in a directory of a bucket
      parameters:
        - {name: directory, in: query, required: true, schema: {type: string}, description: A URL that ends with a slash.}
        - {name: after, in: query, schema: {type: string}, allowEmptyValue: true}
      responses:
        "200":
          description: One page in ID order.
          content: {application/json: {schema: {$ref: "#/components/schemas/OriginList"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putOrigin
      summary: Record the objects from which a video is imported
      description: It replaces the origin with the same ID and directory, has at most 16 KiB, and outlasts the video.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Origin"}}}
      responses:
        "204": {description: Stored.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/view-counts:
    put:
      operationId: loadViewCounts
      summary: Load view counts from another system
      description: The counts replace those of the listed videos, which need not exist yet. They decide what gets read replicas.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [period_seconds]
              properties:
                period_seconds: {type: number, minimum: 1, description: The time in which the views occurred.}
                views:
                  type: array
                  maxItems: 100000
                  items: {type: object, required: [id, views], properties: {id: {type: string}, views: {type: number, minimum: 0}}}
                bitrate_shares:
                  description: The relative watch time by bitrate, in bit/s. It is used until traffic shows the viewers' choice.
                  type: array
                  maxItems: 64
                  items: {type: object, required: [bitrate, share], properties: {bitrate: {type: number}, share: {type: number}}}
      responses:
        "204": {description: The controller uses the counts. They are saved once replicas.converged in the status is true.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/premieres:
    get:
      operationId: listPremieres
      summary: List the premieres whose ramp has not ended
      parameters:
        - {name: after, in: query, schema: {type: string}, allowEmptyValue: true}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: One page in video ID order. A page shorter than the limit is the last.
          content: {application/json: {schema: {$ref: "#/components/schemas/PremiereList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/premiere:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getPremiere
      summary: Get the announcement
      responses:
        "200":
          description: The announcement, which is kept for 7 days after its ramp.
          headers: {ETag: {schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Premiere"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: announcePremiere
      summary: Announce a peak of demand
      description: A premiere whose ramp ended over a minute ago gets 400.
      parameters: [{$ref: "#/components/parameters/PremiereIfMatch"}, {$ref: "#/components/parameters/PremiereIfNoneMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Premiere"}}}
      responses:
        "2XX": {description: The announcement is stored and replaces an earlier one.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelPremiere
      summary: Cancel the announcement
      parameters: [{$ref: "#/components/parameters/PremiereIfMatch"}, {$ref: "#/components/parameters/PremiereIfNoneMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "204": {description: The video has no announcement any more.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/settings:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getSettings
      summary: Get what is needed, besides the source, to store the current version again
      parameters:
        - {name: if_readable, in: query, description: "Reads a part of the video first, or all if nodes know of much damage, and gets 409 if it has too few fragments.", schema: {type: boolean}}
        - {name: read_all, in: query, description: "Like `if_readable`, but always reads the whole video.", schema: {type: boolean}}
      responses:
        "200":
          description: The settings at one moment.
          content: {application/json: {schema: {$ref: "#/components/schemas/VideoSettings"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/restrictions:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getRestrictions
      summary: Get the takedowns of an ID, which need not have a video
      responses:
        "200":
          description: The takedowns at one moment.
          content:
            application/json:
              schema:
                allOf:
                  - {$ref: "#/components/schemas/Restrictions"}
                  - type: object
                    properties:
                      versions: {type: array, items: {type: string}, description: The current and the replaced versions.}
                      purged_versions: {type: array, items: {type: string}, description: Those that clients have destroyed in the last 90 days. Only the first 20 digits are equal on all sites.}
                      erased_versions: {type: array, items: {type: string}, description: "Those of purged_versions that were destroyed since the last delete, unless that was undone."}
                      expired_versions: {type: array, items: {type: string}, description: Those that have expired in the last 90 days. A purge moves them to purged_versions.}
                      trashed_versions: {type: object, additionalProperties: {type: string}, description: The SHA-256 of each version in the trash.}
                      orders:
                        type: object
                        description: Decimal numbers that increase with each change of their kind.
                        properties: {delete: {type: string}, availability: {type: string}, hides: {type: string}}
                      mirrored_orders:
                        type: object
                        description: The orders that another site has for the takedowns which a mirror has applied, unless they have changed since.
                        properties: {delete: {type: string}, availability: {type: string}, hides: {type: string}}
                      delete_restored: {type: boolean, description: Only a restore has deleted the video.}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addRestrictions
      summary: Add the takedowns of another cluster, as a restore does
      description: It ends none, checks no pattern against the files, and records a delete only if the ID has no video. If the hides of both exceed the limits, all files are hidden.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Restrictions"}}}
      responses:
        "200":
          description: The ID has the takedowns.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changed: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/availability:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getAvailability
      summary: Get when viewers can play the video
      responses:
        "200": {$ref: "#/components/responses/Availability"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPeriod
      summary: Replace the period outside of which playback gets 403
      description: Shortening it is a takedown. It does not end a withdrawal.
      parameters: [{$ref: "#/components/parameters/IfAvailability"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Period"}}}
      responses:
        "200": {$ref: "#/components/responses/Availability"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/withdraw:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    post:
      operationId: withdrawVideo
      summary: Refuse all playback until the video is published
      parameters: [{$ref: "#/components/parameters/IfAvailability"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "200": {$ref: "#/components/responses/Availability"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/publish:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    post:
      operationId: publishVideo
      summary: End a withdrawal, and remove the bounds that exclude the present
      parameters: [{$ref: "#/components/parameters/IfAvailability"}, {$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IfNoneMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "200": {$ref: "#/components/responses/Availability"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/schedule:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    get:
      operationId: getSchedule
      summary: Get the read probabilities and stall bounds of a video
      responses:
        "200":
          description: The schedule under the current plan.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos/{id}/verify:
    parameters: [{$ref: "#/components/parameters/VideoID"}]
    post:
      operationId: verifyVideo
      summary: Check every block of every copy of a video
      responses:
        "200":
          description: The state of each copy.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verification"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/uploads/:
    post:
      operationId: createUpload
      summary: Create a resumable upload (tus 1.0) on this gateway
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {$ref: "#/components/parameters/TusResumable"}
        - {name: Upload-Length, in: header, required: true, schema: {type: integer, format: int64}}
        - {$ref: "#/components/parameters/IfNotDeleted"}
        - {$ref: "#/components/parameters/IfPublicRevision"}
        - {$ref: "#/components/parameters/ReprDigest"}
        - {name: Upload-Metadata, in: header, required: true, description: "The key id, and optionally available_from, available_until, entry, segment_bytes, source_name and public (one pattern per line). Other keys, such as filename, are ignored.", schema: {type: string}}
        - {$ref: "#/components/parameters/IfMatch"}
        - {$ref: "#/components/parameters/IfNoneMatch"}
      responses:
        "201":
          description: The upload exists.
          headers: {Location: {required: true, schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/uploads/{upload}:
    parameters: [{name: upload, in: path, required: true, schema: {type: string}}]
    head:
      operationId: getUploadOffset
      summary: Get the number of bytes received
      responses:
        "200":
          description: The offset equals the length only once the video is durable.
          headers: {Upload-Offset: {required: true, schema: {type: integer, format: int64}}}
        "404": {description: The upload is unknown or has expired.}
    patch:
      operationId: appendUpload
      summary: Append bytes; the request with the last byte stores the video
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {$ref: "#/components/parameters/TusResumable"}
        - {$ref: "#/components/parameters/ReprDigest"}
        - {name: Upload-Offset, in: header, required: true, schema: {type: integer, format: int64}}
      requestBody:
        required: true
        content: {application/offset+octet-stream: {}}
      responses:
        "204": {description: The bytes are appended.}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getUploadResult
      summary: Get the record that a finished upload created
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteUpload
      summary: Discard an upload
      parameters: [{$ref: "#/components/parameters/TusResumable"}]
      responses:
        "204": {description: The upload is discarded.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/health:
    get:
      operationId: getHealth
      summary: Get the health of every role and disk
      responses:
        "200":
          description: The health, also when no controller leads.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Get the summary of the cluster
      responses:
        "200":
          description: The leading controller's view.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/delays:
    get:
      operationId: listDelays
      summary: List the recent late segments and refused starts of all gateways
      parameters:
        - {name: session, in: query, description: The CMCD key sid., schema: {type: string}}
        - {name: stream, in: query, description: The stream of a listed delay., schema: {type: string}}
        - {name: id, in: query, description: A video's ID., schema: {type: string}}
        - {name: kind, in: query, schema: {$ref: "#/components/schemas/DelayKind"}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
        - {name: limit, in: query, description: A limit above 1000 counts as 1000., schema: {type: integer, minimum: 1, default: 100}}
      responses:
        "200":
          description: The newest delays first.
          content: {application/json: {schema: {$ref: "#/components/schemas/DelayList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/videos-at-risk:
    get:
      operationId: listVideosAtRisk
      summary: List the versions that lack fragments or depend on one zone
      parameters:
        - {name: after, in: query, description: The next_after of the previous page., schema: {type: string}, allowEmptyValue: true}
        - {name: limit, in: query, description: A limit above 1000 counts as 1000., schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: One page, with the fewest available fragments first. Any page may be shorter than the limit.
          content: {application/json: {schema: {$ref: "#/components/schemas/RiskList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the nodes of every role
      responses:
        "200":
          description: All nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}:
    parameters: [{$ref: "#/components/parameters/NodeName"}]
    delete:
      operationId: removeNode
      summary: Remove a drained storage node, or a stopped gateway or controller
      description: A node in another state gets 409, and a metadata member 400. A storage node that has not registered since a rebuild gets 409 while any video lacks a fragment.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "204": {description: The node is removed.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/drain:
    parameters: [{$ref: "#/components/parameters/NodeName"}]
    get:
      operationId: assessDrain
      summary: Get what the drain of a storage node would break
      responses:
        "200":
          description: The present risk.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainAssessment"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: drainNode
      summary: Move everything off a storage node
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IdempotencyAge"}
        - {name: accepted_risk, in: query, description: A more severe risk gets 409. By default any risk is accepted., schema: {$ref: "#/components/schemas/DrainRisk"}}
      responses:
        "202": {description: The node's state becomes drained when it is empty.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: undrainNode
      summary: Let a storage node accept copies again
      description: A retired node gets 409.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "2XX": {description: The node is active.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/disk-drain:
    parameters:
      - {$ref: "#/components/parameters/NodeName"}
      - {name: path, in: query, required: true, description: A data directory of the node., schema: {type: string}}
    post:
      operationId: drainDisk
      summary: Move everything on one disk to the node's other disks
      description: 409 if they lack the room, another disk of the node is being drained, or the node is down.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "202": {description: The disk's state becomes drained when it is empty.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: undrainDisk
      summary: Let a disk accept copies again
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "2XX": {description: The disk is in service.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/maintenance:
    parameters: [{$ref: "#/components/parameters/NodeName"}]
    put:
      operationId: startNodeMaintenance
      summary: Keep the fragments of a storage node from being rebuilt while it is down
      parameters: [{$ref: "#/components/parameters/AcceptedEnds"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceRequest"}}}
      responses:
        "200":
          description: Maintenance is in force until it expires or is ended.
          content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: endNodeMaintenance
      summary: End the maintenance of a storage node
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "2XX": {description: The repair delay applies again.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/zones/{zone}/maintenance:
    parameters: [{name: zone, in: path, required: true, schema: {type: string}}]
    put:
      operationId: startZoneMaintenance
      summary: Keep the fragments of a zone from being rebuilt while it is down
      parameters: [{$ref: "#/components/parameters/AcceptedEnds"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceRequest"}}}
      responses:
        "200":
          description: Maintenance is in force until it expires or is ended.
          content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: endZoneMaintenance
      summary: End the maintenance of a zone
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      responses:
        "2XX": {description: The repair delay applies again.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/catalog/members:
    get:
      operationId: getCatalogMembers
      summary: List the metadata members, their shards, and the progress of a change
      responses:
        "200":
          description: The members that are planned or still hold a shard.
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogMembers"}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeCatalogMembers
      summary: Add or remove metadata members, or set how many hold each shard
      description: Needs a token with full access. 409 if a new member does not answer, or a node is not upgraded. It may replace a change in progress.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CatalogMembersChange"}}}
      responses:
        "202": {description: "The members carry out the change, also after a crash. It is complete once pending_steps is empty."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/injection:
    parameters: [{$ref: "#/components/parameters/NodeName"}]
    put:
      operationId: setInjection
      summary: Set an artificial service time on a node started with --allow-injection
      description: Channels 0 turns it off.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/IdempotencyAge"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Injection"}}}
      responses:
        "2XX": {description: The injection is in force until it is replaced.}
        default: {$ref: "#/components/responses/Problem"}

  /play/{id}/{token}.m3u8:
    get:
      operationId: startStream
      summary: Start a stream; this is the record's playback_path
      description: The record's dash_path has .mpd in place of .m3u8, and returns an MPD.
      security: []
      parameters:
        - {$ref: "#/components/parameters/VideoID"}
        - {name: token, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: An HLS multivariant playlist, whose relative URIs identify the stream and the version.
          content: {application/vnd.apple.mpegurl: {}}
        default: {$ref: "#/components/responses/Problem"}

  /play-authorization:
    get:
      operationId: authorizeResource
      summary: Check a playlist or segment URI for a caching proxy
      security: []
      parameters: [{name: X-Original-URI, in: header, required: true, schema: {type: string}}]
      responses:
        "204": {description: "The URI's token is valid, and no takedown applies."}
        "403": {description: "The token is invalid, the file is hidden, or the version is deleted."}
        "503": {description: "A takedown cannot be ruled out. Serve no hit, and pass the request to a gateway."}
        default: {$ref: "#/components/responses/Problem"}

  /play-authorization/open:
    get:
      operationId: authorizeOpenResponse
      summary: Check a response that a caching proxy has begun
      description: It is /play-authorization, but accepts an expired token. Never use it for a new request.
      security: []
      parameters: [{name: X-Original-URI, in: header, required: true, schema: {type: string}}]
      responses:
        "204": {description: The response may continue.}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: checkLiveness
      summary: Liveness
      security: []
      responses:
        "200": {description: The process runs.}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Readiness
      security: []
      responses:
        "200": {description: The gateway serves.}
        "503": {description: "The gateway is starting or stopping, or unlike most others it lacks storage nodes, metadata, signing keys, its spool disk or CPU time."}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      security: []
      responses:
        "200": {description: The text exposition format.}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Bucket: {name: bucket, in: path, required: true, schema: {type: string}}
    VideoID: {name: id, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}}
    Version: {name: version, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
    TrackStream: {name: stream, in: query, description: "The track of a file that has several, such as audio:0 or subtitles:1.", schema: {type: string}}
    TrackLabel: {name: label, in: query, allowEmptyValue: true, description: The name in a player's menu., schema: {type: string, maxLength: 64}}
    TrackLanguage: {name: language, in: query, allowEmptyValue: true, description: An RFC 5646 tag., schema: {type: string}}
    TrackRole: {name: role, in: query, allowEmptyValue: true, schema: {type: string, enum: [none, caption, commentary, description, dub, easyreader, enhanced-audio-intelligibility]}}
    TrackDefault: {name: default, in: query, description: Whether the track plays unless the viewer prefers another., schema: {type: boolean}}
    TrackForced: {name: forced, in: query, description: Whether the subtitles are shown even if subtitles are off., schema: {type: boolean}}
    IdempotencyKey: {name: Idempotency-Key, in: header, description: "The same random value in every attempt of one write, which then takes effect at most once. Another body with the same key gets 422.", schema: {type: string, minLength: 1, maxLength: 255}}
    IdempotencyChallenge: {name: Idempotency-Challenge, in: header, description: "During a rebuild of the catalog, the value of this header in the 503 response to the previous attempt.", schema: {type: string}}
    IdempotencyAge: {name: Idempotency-Age, in: header, description: Seconds since the first attempt that may have taken effect., schema: {type: integer, minimum: 0}}
    IfMatch: {name: If-Match, in: header, description: "Write only if the current version is one of these quoted versions or, for *, if the video exists.", schema: {type: string}}
    IfNoneMatch: {name: If-None-Match, in: header, description: "Write only if the current version is none of these quoted versions or, for *, if the video does not exist.", schema: {type: string}}
    PremiereIfMatch: {name: If-Match, in: header, description: "Write only if the announcement has one of these ETags or, for *, exists.", schema: {type: string}}
    PremiereIfNoneMatch: {name: If-None-Match, in: header, description: "Write only if the announcement has none of these ETags or, for *, does not exist.", schema: {type: string}}
    AcceptedEnds: {name: accepted_ends, in: query, allowEmptyValue: true, description: "Comma-separated RFC 3339 times. If present, a node's maintenance is shortened only if it ends at one of them. The response has the earliest resulting end.", schema: {type: string}}
    IfAvailability: {name: If-Availability, in: header, description: Write only if the period and the withdrawal are those of this JSON of an Availability., schema: {type: string}}
    IfEntry: {name: if_entry, in: query, description: Erase only if the trash lists exactly these versions of the ID., schema: {type: array, items: {type: string}}}
    IfNotDeleted: {name: If-Not-Deleted, in: header, description: Do not create a video whose ID was deleted in the last 90 days., schema: {type: string, enum: ["true"]}}
    IfPublicRevision: {name: If-Public-Revision, in: header, description: Replace only a version whose public files have this revision. Send it with If-Match., schema: {type: string}}
    ReprDigest: {name: Repr-Digest, in: header, description: "sha-256=:BASE64: of the whole file. Other bytes get 422 and are not stored. In a video's PUT, the value suffix means that the 32 bytes of the SHA-256 end the body.", schema: {type: string}}
    NodeName: {name: name, in: path, required: true, schema: {type: string}}
    TusResumable: {name: Tus-Resumable, in: header, required: true, schema: {type: string, enum: [1.0.0]}}

  responses:
    Availability:
      description: The availability of all versions of the video.
      content: {application/json: {schema: {$ref: "#/components/schemas/Availability"}}}
    Video:
      description: The record.
      content: {application/json: {schema: {$ref: "#/components/schemas/Video"}}}
    Bytes:
      description: The requested bytes.
      content: {"*/*": {}}
    Problem:
      description: >-
        400 invalid, unknown or repeated parameter or field, 401 missing or wrong token, 403 missing scope, invalid or expired path, hidden file or injection not allowed,
        404 not found, 408 stalled upload, 409 wrong state, 410 expired cursor, 412 precondition failed, 413 too large, 415 unsupported format,
        416 range beyond the end, 421 start for another gateway, 422 invalid or empty file, 425 slow response to Prefer: wait, 503 try again after Retry-After.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Problem:
      type: object
      required: [title, status, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: The cause.}
        unmatched: {type: array, items: {type: string}, description: The patterns of a hide that match no file.}
        outcome_unknown: { type: boolean, description: "In the 409 for a repeated write: an earlier attempt may have taken effect, and its receipt is gone." }
        digest_mismatch: {type: boolean, description: Set in the 422 for an upload whose bytes do not have the declared digest.}
        deleted: {type: boolean, description: Set in the 404 for a video's record for at least 90 days after a delete of its ID.}
    Video:
      type: object
      required: [id, version, created_at, size, sha256, duration_seconds, segment_count, playback_path, fragments]
      properties:
        id: {type: string}
        version: {type: string}
        created_at: {type: string, format: date-time}
        size: {type: integer, format: int64}
        sha256: {type: string}
        duration_seconds: {type: number}
        segment_count: {type: integer}
        source_name: {type: string, description: "The file's name, if the ID was derived from it and cannot spell it."}
        availability: {$ref: "#/components/schemas/Availability"}
        playback_path: {type: string, description: Signed and expiring; valid on every gateway. It is empty for a token with only the scopes delete and operate.}
        playback_expires_at: {type: string, format: date-time}
        dash_path: {type: string, description: "The playback path for DASH players. Absent in lists, and without an MPD."}
        fragments:
          description: For each fragment index, the home server and then the servers of extra copies.
          type: array
          minItems: 12
          maxItems: 12
          items: {type: array, items: {type: string}}
        replicas: {type: array, items: {type: string}, description: The servers that hold read replicas of the video.}
        replica_bytes: {type: integer, format: int64, description: The approximate size of its read replicas.}
        warnings: {type: array, items: {type: string}, description: "What is stored but not served or impairs playback. Lists have it only for a record that cannot be decoded, whose version is empty."}
        replaced: {$ref: "#/components/schemas/Version"}
        replaced_track: {type: object, description: The file with other content that the upload of a track replaced., properties: {name: {type: string}, size: {type: integer, format: int64}}}
    Version:
      description: A version of a video. The response to an upload or a rollback has the one that it replaced.
      type: object
      properties:
        version: {type: string}
        current: {type: boolean}
        created_at: {type: string, format: date-time}
        size: {type: integer, format: int64}
        sha256: {type: string}
        duration_seconds: {type: number}
        stored_bytes: {type: integer, format: int64, description: The space that its 12 fragments hold.}
        expires_at: {type: string, format: date-time, description: When a retained version is purged.}
    VersionList:
      type: object
      properties:
        video_id: {type: string}
        versions: {type: array, items: {$ref: "#/components/schemas/Version"}}
        retained_count: {type: integer}
        retained_bytes: {type: integer, format: int64}
    RetentionReport:
      type: object
      properties:
        videos:
          type: array
          items: {type: object, properties: {video_id: {type: string}, retained_count: {type: integer}, retained_bytes: {type: integer, format: int64}}}
        retained_count: {type: integer}
        retained_bytes: {type: integer, format: int64}
        trash_count: {type: integer, description: "The versions of deleted videos, which the other fields omit."}
        trash_bytes: {type: integer, format: int64}
    Operation: {type: string, enum: [upload, rollback, adopt, availability, public_files, delete, undelete, purge, erase, expire, conflict, unknown]}
    Change:
      type: object
      required: [id, operation, time]
      properties:
        id: {type: string}
        operation: {$ref: "#/components/schemas/Operation"}
        time: {type: string, format: date-time}
        version: {type: string, description: "The version that the write has made current, changed or removed."}
        token: {type: string, description: The name of the API token. The cluster's own writes have none.}
        address: {type: string, description: "The origin of the request, after any X-Forwarded-For."}
    ChangeList:
      type: object
      required: [changes, cursor, has_more]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        purges_after_expiry: {type: array, description: "The purges of versions that had expired. They count toward limit.", items: {$ref: "#/components/schemas/Change"}}
        cursor: {type: string, description: Continues after this page.}
        has_more: {type: boolean, description: "False at the end of the log. With a filter, a page may be empty before that."}
    DeletedVideo:
      description: A delete that can be undone, with the version that was current.
      type: object
      required: [id, version, size, sha256, duration_seconds, deleted_at, expires_at]
      properties:
        id: {type: string}
        version: {type: string}
        size: {type: integer, format: int64}
        sha256: {type: string}
        duration_seconds: {type: number}
        deleted_at: {type: string, format: date-time}
        deleted_by: {type: string, description: The name of the API token.}
        address: {type: string}
        expires_at: {type: string, format: date-time, description: When it is erased.}
        deleted_again_at: {type: string, format: date-time, description: The last delete that found it in the trash. A filter must select each of its deletes.}
        also_deleted_by: {type: string, description: The first other token of such a delete.}
    BucketSettings:
      type: object
      properties:
        rules: {type: array, items: {type: string}, description: "Such as vod/{id}/ or files/{id}.mp4. Without any, {id}/ and {id}.mp4 apply, and other keys are accepted too."}
        max_staged_bytes: {type: integer, format: int64, description: Bounds the uncommitted objects; 10 TiB by default.}
    Bucket:
      type: object
      properties:
        name: {type: string}
        rules: {type: array, items: {type: string}}
        max_staged_bytes: {type: integer, format: int64}
        created_at: {type: string, format: date-time}
    BucketList:
      type: object
      properties:
        buckets: {type: array, items: {$ref: "#/components/schemas/Bucket"}}
    StagedPrefixList:
      type: object
      properties:
        prefixes:
          type: array
          items:
            type: object
            properties:
              prefix: {type: string, description: Empty for the keys that match no rule.}
              video_id: {type: string}
              change_count: {type: integer, description: "Written and deleted keys, and lost writes of encoders."}
              upload_count: {type: integer, description: Incomplete multipart uploads.}
              size: {type: integer, format: int64}
              last_written_at: {type: string, format: date-time}
    CommitRequest:
      type: object
      required: [prefix]
      properties:
        prefix: {type: string}
        entry: {type: string, description: "As for an upload. By default, that of the last commit while its object exists."}
        public: {type: array, items: {type: string}, description: "As for an upload. By default, the video keeps its patterns."}
    TrashList:
      type: object
      required: [videos, retention_seconds]
      properties:
        videos: {type: array, items: {$ref: "#/components/schemas/DeletedVideo"}}
        cursor: {type: string, description: Continues after this page. The last has none.}
        retention_seconds: {type: number, description: How long the gateway's deletes can be undone.}
    Site:
      type: object
      required: [cluster_id, role, epoch, revision, time]
      properties:
        cluster_id: {type: string}
        role: {type: string, enum: [primary, standby]}
        epoch: {type: integer, format: int64, description: Increases with each promotion that does not cancel a demotion.}
        revision: {type: integer, format: int64}
        incarnation: {type: string, description: "Changes when the cluster is installed again, recovers its catalog, or begins to follow a primary. Absent while a node runs v0.8.0."}
        peer_id: {type: string, description: "The cluster that a standby follows, or that a primary followed."}
        since: {type: string, format: date-time}
        needs_merge: {type: boolean, description: A former primary may have writes that its successor lacks.}
        lease_seconds: {type: number}
        serves_until: {type: string, format: date-time, description: The end of a standby's lease. Only with with_mirrors.}
        time: {type: string, format: date-time}
        ticket: {type: string, format: byte}
        signing_keys: {type: array, items: {type: string}, description: Fingerprints.}
        mirrors: {type: array, items: {$ref: "#/components/schemas/MirrorProgress"}}
    Promotion:
      type: object
      required: [revision]
      properties:
        revision: {type: integer, format: int64}
    StandbyUpdate:
      type: object
      required: [revision]
      properties:
        revision: {type: integer, format: int64}
        primary_id: {type: string}
        epoch: {type: integer, format: int64}
        current_at: {type: string, format: date-time}
        lease_seconds: {type: number, minimum: 5}
        merged: {type: boolean}
    MirrorState:
      type: object
      required: [mirrored, cursor]
      properties:
        mirrored: {type: boolean}
        cursor: {type: string}
    MirrorProgress:
      type: object
      required: [source_id, target_id, epoch, shard_index, shard_count]
      properties:
        source_id: {type: string}
        target_id: {type: string}
        epoch: {type: integer, format: int64}
        shard_index: {type: integer, format: int64}
        shard_count: {type: integer, format: int64}
        target_incarnation: {type: string}
        lease_seconds: {type: number, description: That of the target.}
        source_demoted: {type: boolean}
        phase: {type: string, enum: [merge_target, merge_deleted, merge_source, merged, takedowns, deleted, copy]}
        compared_id: {type: string}
        compared_at: {type: string, format: date-time}
        cursor: {type: string}
        backlog_cursor: {type: string}
        pending: {type: array, items: {type: string}}
        pending_bytes: {type: integer, format: int64}
        failures: {type: object, additionalProperties: {type: string}}
        takedowns_at: {type: string, format: date-time}
        source_time: {type: string, format: date-time}
        caught_up_at: {type: string, format: date-time, description: The standby has every write from before it.}
    DeletedIDList:
      type: object
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}}
        next_after: {type: string, description: Absent on the last page.}
    SnapshotList:
      type: object
      required: [snapshots]
      properties:
        snapshots: {type: array, items: {type: object, properties: {id: {type: string}, state: {type: string, format: byte}, exists: {type: boolean}, error: {type: string}, unreadable_versions: {type: array, items: {type: string}}}}}
        ticket: {type: string, format: byte}
        merge: {type: boolean}
    SnapshotResult:
      type: object
      required: [id]
      properties:
        id: {type: string}
        changed: {type: boolean}
        superseded: {type: boolean}
        patterns_from: {type: string}
        missing_version: {type: string}
        missing_bytes: {type: integer, format: int64}
        conflicts: {type: array, items: {type: string}}
        error: {type: string}
    SnapshotResultList:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/SnapshotResult"}}
    Purge:
      type: object
      properties:
        video_id: {type: string}
        purged_count: {type: integer}
        freed_bytes: {type: integer, format: int64}
    PublicPatterns:
      type: object
      required: [patterns]
      properties:
        patterns: {type: array, items: {type: string}, description: "Paths of files or directories from the root of the package, with the wildcards *, ? and [...]."}
    PublicFilesUpdate:
      allOf:
        - {$ref: "#/components/schemas/PublicPatterns"}
        - type: object
          properties:
            additive: {type: boolean, description: Publish the selected files and change no others.}
            keep_hidden: {type: boolean, description: "With additive, publishes no file that is on the video's list of hidden files."}
            if_revision: {type: string, description: Answer 412 unless this is the revision of the listing. Send it with If-Match.}
    PublicFiles:
      type: object
      properties:
        revision: {type: string, description: Changes with the patterns of the version. It is 0 while they are those of the upload.}
        may_be_inherited: {type: boolean, description: A track edit may have copied the patterns. Files may then have been hidden even at revision 0.}
        hidden_patterns: {type: array, items: {type: string}, description: "The video's list of hidden files, which applies to every version and to later uploads."}
        hides_are_listed: {type: boolean, description: False if v0.7.0 may have hidden a file that is not on that list.}
        video_id: {type: string}
        version: {type: string}
        patterns: {type: array, items: {type: string}}
        unreferenced: {$ref: "#/components/schemas/UnreferencedFiles"}
    HiddenFiles:
      type: object
      required: [hidden]
      properties:
        hidden: {$ref: "#/components/schemas/UnreferencedFiles"}
        unlisted: {type: boolean, description: "The hide is in effect, but its files could not be listed or its patterns checked."}
        referenced: {type: array, items: {type: string}, description: "Up to 100 matching files that a playlist references. They lose their file links, but streams still fetch them."}
        stored_versions_only: {type: boolean, description: "A node still runs v0.7.0, so the hide does not apply to later uploads."}
    Origin:
      type: object
      required: [id, directory, entries, files]
      properties:
        id: {type: string}
        directory: {type: string, description: "A URL that ends with a slash. The other names are relative to it. For one object, it is that object's URL with a slash, and the file is a dot."}
        entries: {type: array, items: {type: string}, description: "The entry playlists and MPDs without their extensions, the S3 server's URL, and renamed://PREFIX for an edited ID."}
        files: {type: array, items: {type: string}, description: Playlists and media files. A series of segments has an asterisk in place of their number.}
    OriginList:
      type: object
      required: [origins]
      properties:
        origins: {type: array, items: {$ref: "#/components/schemas/Origin"}}
        next_after: {type: string, description: Absent on the last page.}
    TrackList:
      type: object
      required: [video_id, version, tracks]
      properties:
        video_id: {type: string}
        version: {type: string}
        tracks: {type: array, items: {type: object, properties: {name: {type: string}, size: {type: integer, format: int64}}}}
        renditions:
          type: array
          description: The audio, subtitles and captions among which a viewer chooses.
          items:
            type: object
            properties:
              type: {type: string, enum: [audio, subtitles, closed-captions]}
              label: {type: string}
              language: {type: string}
              default: {type: boolean}
              forced: {type: boolean}
              roles: {type: array, items: {type: string}}
    UnreferencedFiles:
      type: array
      items: {type: object, properties: {path: {type: string}, size: {type: integer, format: int64}, public: {type: boolean}, denied: {type: boolean, description: "The video's list of hidden files selects the path."}}}
    Link:
      type: object
      required: [path]
      properties:
        path: {type: string}
        expires_at: {type: string, format: date-time, description: Absent if the link does not expire.}
    VideoList:
      type: object
      required: [videos]
      properties:
        videos: {type: array, items: {$ref: "#/components/schemas/Video"}}
        cluster_id: {type: string, description: The same on all gateways of a cluster.}
    VideoSettings:
      type: object
      required: [id, version, size, sha256, format]
      properties:
        id: {type: string}
        version: {type: string}
        size: {type: integer, format: int64}
        sha256: {type: string}
        format: {type: string, enum: [synthetic, mp4, matroska, mpegts, hls, title]}
        source_name: {type: string}
        segment_bytes: {type: integer, description: Only a synthetic video has it.}
        playlists: {type: array, items: {type: string}, description: The playlists and the MPD of a package that are served.}
        public_patterns: {type: array, items: {type: string}}
        hidden_patterns: {type: array, items: {type: string}}
        hidden_files: {type: array, items: {type: string}, description: The paths in this version that hidden_patterns select.}
        hides: {$ref: "#/components/schemas/Hides"}
        period: {$ref: "#/components/schemas/Period"}
        withdrawn: {type: boolean}
    Restrictions:
      type: object
      properties:
        deleted: {type: boolean}
        withdrawn: {type: boolean}
        period: {$ref: "#/components/schemas/Period"}
        hides: {$ref: "#/components/schemas/Hides"}
        restored:
          type: object
          description: Identifies the takedowns that a restore has applied, so that the next one does not repeat them. Each POST replaces it.
          properties: {availability_digest: {type: string}, hides_digest: {type: string}, delete_order: {type: string}, delete_pending: {type: boolean}, kept_from: {type: string}, kept_until: {type: string}}
    Hides:
      type: array
      items:
        type: object
        required: [pattern]
        properties:
          pattern: {type: string}
          exceptions: {type: array, items: {type: string}, description: The patterns of the files that were published since.}
    Period:
      type: object
      properties:
        from: {type: string, format: date-time, nullable: true}
        until: {type: string, format: date-time, nullable: true}
    Availability:
      type: object
      required: [state]
      properties:
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        state: {type: string, enum: [available, scheduled, expired, withdrawn]}
    Premiere:
      type: object
      required: [starts_at, ramp_seconds, expected_viewers]
      properties:
        video_id: {type: string, readOnly: true}
        starts_at: {type: string, format: date-time}
        ramp_seconds: {type: number}
        expected_viewers: {type: integer}
    PremiereList:
      type: object
      required: [premieres]
      properties:
        premieres: {type: array, items: {$ref: "#/components/schemas/Premiere"}}
    SearchResult:
      type: object
      required: [videos, scanned_count]
      properties:
        videos: {type: array, items: {$ref: "#/components/schemas/Video"}}
        scanned_count: {type: integer}
        next_after: {type: string, description: The last scanned ID. Absent if the scan has reached the end.}
    DelayKind:
      type: string
      enum: [stall, slow, reported, start]
    DelayList:
      type: object
      required: [delays, match_count, complete_since]
      properties:
        match_count: {type: integer, description: Includes those beyond the limit.}
        complete_since: {type: string, format: date-time, description: "No gateway that answered has discarded a later delay of the selected kind, or restarted."}
        unreachable_gateways: {type: array, items: {type: string}}
        delays:
          type: array
          items:
            type: object
            required: [time, kind, gateway, video_id, buffer_seconds, seconds, lookup_seconds, read_seconds, cause]
            properties:
              time: {type: string, format: date-time}
              kind: {$ref: "#/components/schemas/DelayKind"}
              gateway: {type: string}
              reading_gateway: {type: string, description: "The gateway with the viewer's connection, if it read the segment."}
              video_id: {type: string}
              session: {type: string}
              stream: {type: string}
              resource: {type: string}
              buffer_seconds: {type: number, description: What the player had left to play.}
              seconds: {type: number, description: Until the response was ready.}
              lookup_seconds: {type: number, description: "The part for finding the stream's owner, opening the video and admission."}
              read_seconds: {type: number, description: The part for reading from storage nodes.}
              error: {type: string}
              cause: {type: string}
              servers:
                type: array
                description: "The nodes that the read waited for, the longest first."
                items:
                  type: object
                  required: [node, seconds]
                  properties:
                    node: {type: string}
                    seconds: {type: number}
                    unresponsive: {type: boolean}
                    disk: {type: string}
                    queue_seconds: {type: number}
                    service_seconds: {type: number}
    RiskList:
      type: object
      required: [videos]
      properties:
        videos:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              version: {type: string}
              current: {type: boolean, description: False for a retained version.}
              available_fragments: {type: integer, description: Playback needs 8 of the 12.}
              unavailable_nodes: {type: array, items: {type: string}}
              required_zone: {type: string, description: A zone that holds more than 4 fragments.}
        next_after: {type: string, description: Absent on the last page.}
        unlisted_count: {type: integer, description: Versions beyond the 600000 that the controller can list.}
        stale: {type: boolean, description: "A node or disk has changed since the last count, so versions may be missing."}
    DrainRisk:
      description: "In order of severity: nothing breaks; videos would depend on one zone; uploads would stop."
      type: string
      enum: [none, zones, uploads]
    DrainAssessment:
      type: object
      required: [risk, remaining_nodes]
      properties:
        risk: {$ref: "#/components/schemas/DrainRisk"}
        remaining_nodes: {type: integer, description: The other storage nodes that accept copies.}
    Health:
      type: object
      required: [level]
      properties:
        level: {type: string, enum: [ok, warning, critical], description: "Critical means that some uploads or starts fail, or that a video may stop playing with the next failure."}
        leaderless: {type: boolean, description: "No controller leads, so the conditions are the gateway's own observations."}
        catalog_unavailable: {type: boolean, description: No majority of the metadata members serves.}
        conditions:
          type: array
          items:
            type: object
            properties:
              level: {type: string, enum: [warning, critical]}
              message: {type: string}
              nodes: {type: array, maxItems: 20, items: {type: string}}
              videos: {type: array, maxItems: 20, items: {type: string}}
              videos_at_risk: {type: boolean, description: /v1/videos-at-risk lists the videos that the message counts.}
    Schedule:
      type: object
      properties:
        video_id: {type: string}
        version: {type: string}
        reads_per_second: {type: number}
        copies:
          type: array
          items:
            type: object
            properties:
              fragment: {type: integer}
              node: {type: string}
              extra: {type: boolean}
              up: {type: boolean}
              probability: {type: number, description: The probabilities add up to 8.}
              utilization: {type: number}
        bounds:
          description: Upper bounds. Absent while a server is overloaded or not measured.
          type: object
          properties:
            deadline_seconds: {type: number}
            late_start_probability: {type: number, description: That the first segment takes over deadline_seconds.}
            mean_startup_seconds: {type: number}
            p99_startup_seconds: {type: number}
            mean_stall_seconds: {type: number, description: In one playback of the whole video.}
            stall_tail_probability: {type: number, description: That a playback stalls at all.}
    Verification:
      type: object
      properties:
        video_id: {type: string}
        version: {type: string}
        healthy_fragments: {type: integer}
        copies:
          type: array
          items:
            type: object
            properties:
              fragment: {type: integer}
              node: {type: string}
              extra: {type: boolean}
              replica: {type: boolean, description: "A read replica, whose fragment is 12."}
              state: {type: string, enum: [healthy, corrupt, missing, unreachable]}
              detail: {type: string}
    ServiceModel:
      description: An operation holds a channel for shift_ms + Exp(mean exp_mean_ms), plus hiccup_ms with hiccup_probability, plus its bytes / bytes_per_second.
      type: object
      properties:
        channels: {type: integer}
        shift_ms: {type: number}
        exp_mean_ms: {type: number}
        hiccup_probability: {type: number}
        hiccup_ms: {type: number}
        bytes_per_second: {type: number, description: Absent if the time does not depend on the size.}
    CatalogMembers:
      type: object
      required: [members, replicas_per_shard, pending_steps]
      properties:
        members:
          type: array
          items:
            type: object
            required: [name, address, shards, planned_shards]
            properties:
              name: {type: string}
              address: {type: string}
              shards: {type: array, items: {type: integer}, description: Those in which it votes.}
              planned_shards: {type: array, items: {type: integer}}
        replicas_per_shard: {type: integer, description: 0 if every member holds every shard.}
        pending_steps: {type: array, items: {type: string}, description: The next step of each shard that lacks its planned members.}
    CatalogMembersChange:
      type: object
      properties:
        add:
          type: array
          description: Running metadata processes.
          items: {type: object, required: [name, address], properties: {name: {type: string}, address: {type: string}}}
        remove: {type: array, items: {type: string}, description: They may be down. At least 3 members must remain.}
        replicas_per_shard: {type: integer, description: "3 or more, or 0 for all members. Unchanged if absent."}
    Injection:
      description: An artificial ServiceModel. The properties from seek_ms on apply only with bytes_per_second.
      type: object
      properties:
        channels: {type: integer}
        shift_ms: {type: number}
        exp_mean_ms: {type: number}
        hiccup_probability: {type: number}
        hiccup_ms: {type: number}
        bytes_per_second: {type: number, description: Makes each channel one disk.}
        hiccup_period_ms: {type: number, description: "Makes hiccup_probability apply to each such period of busy time, and not to each operation."}
        flash_shift_ms: {type: number, description: "With flash_bytes_per_second, the fixed time of an operation on flash."}
        flash_bytes_per_second: {type: number, description: The transfer rate of each flash directory.}
        seek_ms: {type: number, description: The part of the mean time that depends on the seek distance.}
        open_operations: {type: integer, description: The random accesses that opening a file costs.}
        metadata_byte_scale: {type: number, description: Multiplies the transferred bytes of manifests and headers.}
        limit_operations_per_second: {type: number, description: The limit of each disk's sustained operations.}
        limit_bytes_per_second: {type: number, description: The limit of each disk's sustained transfer rate.}
        burst_seconds: {type: number, description: The time for which an idle disk accumulates the allowance of those limits.}
        inner_rate_ratio: {type: number, description: "The transfer rate of the innermost zone over that of the outermost. `bytes_per_second` is then the mean, and each file lies at its real block address."}
    Node:
      type: object
      required: [name, role, state, leader, fragment_reads, service_model]
      properties:
        name: {type: string}
        role: {type: string, enum: [metadata, storage, gateway, controller]}
        state: {type: string, enum: [up, down, starting, draining, drained, retired], description: "A retired storage node was removed or declared lost, and has returned. It keeps its files until it is drained."}
        leader: {type: boolean}
        down: {type: boolean, description: "The node does not answer, also while it is draining or drained."}
        down_since: {type: string, format: date-time}
        address: {type: string}
        detail: {type: string}
        zone: {type: string}
        maintenance_until: {type: string, format: date-time}
        fragment_reads: {type: integer, format: int64, description: Since the process started.}
        disk_operations: {type: integer, format: int64, description: "Operations that have held a disk since the process started, for any purpose."}
        disk_read_bytes: {type: integer, format: int64, description: The bytes that they read.}
        reads_per_second: {type: number}
        background_operations_per_second: {type: number}
        utilization: {type: number}
        served_bytes: {type: integer, format: int64, description: Bytes of blocks and manifests sent since the process started.}
        served_flash_bytes: {type: integer, format: int64, description: The part of served_bytes that came from flash.}
        served_cache_bytes: {type: integer, format: int64, description: "The part of served_bytes that came from the memory cache, which excludes read-ahead."}
        queue_length: {type: integer}
        copy_count: {type: integer, format: int64}
        service_model: {$ref: "#/components/schemas/ServiceModel"}
        injection: {$ref: "#/components/schemas/Injection"}
        service_quantiles:
          type: array
          items:
            type: object
            properties:
              probability: {type: number}
              ms: {type: number}
        disks:
          type: array
          items:
            type: object
            properties:
              path: {type: string}
              state: {type: string, enum: [healthy, full, read-only, hung, failed, draining, drained]}
              used_bytes: {type: integer, format: int64}
              free_bytes: {type: integer, format: int64}
              writable: {type: boolean}
              detail: {type: string}
    MaintenanceRequest:
      type: object
      properties:
        duration_seconds: {type: number, minimum: 1, maximum: 604800, default: 3600}
    Maintenance:
      type: object
      properties:
        nodes: {type: array, items: {type: string}}
        until: {type: string, format: date-time}
    NodeList:
      type: object
      required: [nodes]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Progress:
      type: object
      properties:
        pending: {type: integer}
        running: {type: integer}
        completed: {type: integer, format: int64}
        failed: {type: integer, format: int64}
        bytes_per_second: {type: number}
        remaining_seconds: {type: number}
    Status:
      type: object
      properties:
        time: {type: string, format: date-time}
        controller: {type: string}
        health: {$ref: "#/components/schemas/Health"}
        policy: {type: string}
        warnings: {type: array, items: {type: string}}
        storage:
          type: object
          properties:
            node_count: {type: integer}
            up_count: {type: integer}
            draining_count: {type: integer}
            maintenance_count: {type: integer}
            unavailable_disks: {type: integer}
            used_bytes: {type: integer, format: int64}
            free_bytes: {type: integer, format: int64}
            mean_utilization: {type: number}
            max_utilization: {type: number}
        playback:
          type: object
          properties:
            viewers: {type: integer}
            starts_per_second: {type: number}
            refusals_per_second: {type: number}
            segments_per_second: {type: number}
            startup_p50_seconds: {type: number}
            startup_p99_seconds: {type: number}
            stall_ratio: {type: number}
            admission_usage: {type: number, description: The admitted load over the load at which the disks' limit begins to refuse starts.}
            limiting_resource: {type: string, enum: [disks, disk_queues, servers, paused_viewers, replicas, gateway_cpu, descriptors, metadata, network], description: The most frequent cause of refused starts and stalls in the last few seconds. Absent without any.}
            limiting_nodes: {type: array, items: {type: string}, description: "The gateways or storage nodes that lack it, unless the whole fleet does."}
        shedding:
          type: object
          properties:
            defers_filling: {type: boolean, description: Players are kept from buffering more than 30 s.}
            max_bitrate: {type: number, description: "Limit to which adaptive players are lowered, in bit/s; 0 without one."}
            adaptive_share: {type: number, description: Fraction of the ladders' players that are proven to follow a limit.}
            sheddable_share: {type: number, description: Fraction of the disk time that their lowest rungs would save.}
            reserve: {type: number, description: Fraction of its limit that admission keeps free now.}
        durability:
          type: object
          properties:
            degraded_videos: {type: integer}
            unreadable_videos: {type: integer}
            unreadable_video_ids: {type: array, maxItems: 100, items: {type: string}}
            zone_excess_videos: {type: integer, description: Versions with more than 4 fragments in one zone.}
            by_missing_fragments: {type: object, additionalProperties: {type: integer}}
            unaudited_nodes: {type: integer}
            stale: {type: boolean, description: "A node or disk has left or returned since the versions were counted, or the leader has not audited a running node yet."}
        repairs: {$ref: "#/components/schemas/Progress"}
        moves: {$ref: "#/components/schemas/Progress"}
        replicas:
          type: object
          properties:
            count: {type: integer, format: int64}
            bytes: {type: integer, format: int64}
            budget_bytes: {type: integer, format: int64}
            flash_bytes: {type: integer, format: int64, description: The bytes that are assigned to flash.}
            flash_pending_bytes: {type: integer, format: int64, description: The part that is being copied there.}
            flash_deferred_bytes: {type: integer, format: int64, description: The part that waits for the daily write limit or for another attempt.}
            memory_bytes: {type: integer, format: int64, description: The assigned bytes that are in the storage nodes' memory.}
            memory_pending_bytes: {type: integer, format: int64, description: The assigned bytes that are being read into it.}
            progress: {$ref: "#/components/schemas/Progress"}
            converged: {type: boolean, description: "The replicas, the memory and the flash match the ranking except for flash_deferred_bytes, and loaded view counts are saved."}
            detail: {type: string, description: Why no replicas are being created.}
        garbage:
          type: object
          properties:
            pending_copies: {type: integer}
            deleted_copies: {type: integer, format: int64}
            unknown_copies: {type: integer}
            deletion_suspended: {type: boolean}
        rebuild:
          type: object
          description: Present from a loss of the catalog until it answers again.
          properties:
            running: {type: boolean, description: False while the rebuild waits for storage nodes.}
            applied_fraction: {type: number}
            awaited_nodes: {type: array, items: {type: string}}
