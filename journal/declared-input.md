# Refusing input that an operation would ignore

## Problem

`DELETE /v1/videos/ID?versionId=OLD`, the S3 spelling, deleted the whole video. `link?not_before=2099…` played at once. Only the track routes checked their parameters.
The same kind: a repeated parameter, a body on a route without one, a repeated JSON field, and `If-Not-Deleted` on a write that does not enforce it.

## Options

| Option | Result |
| --- | --- |
| Each handler checks its query | It was the state before, and only the track routes did. |
| Record what a handler reads, and refuse the rest | The answer comes after the write. |
| Parameter lists in the route table | A third copy beside the handler and the OpenAPI document, with a test to compare them. |
| kin-openapi's request validator | By reading, it accepts unknown parameters, and buffers bodies. |
| **Embed `openapi.yaml`, and read names and types from it** | Chosen. A route without an entry accepts nothing, and a parameter works only once it is documented. |

`encoding/json` keeps the last of two equal names, and matches names in any case. The package that becomes `encoding/json/v2` refuses both in one call, and replaced the gateway's own check of UTF-8 sizes.

## What stays accepted

- An empty body or `{}` on any route, which some HTTP clients always send.
- Unknown keys of tus metadata, because stock clients send `filename` and `filetype`.
- Empty values such as `type=&file=`, which the Go client of v0.7.0 sends.
- Any query under `/play/`, where players and CDNs add their own.
