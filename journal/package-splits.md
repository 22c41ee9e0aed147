# Splitting the catalog, the gateway and the commands

**Problem.** `metadata/catalog` had 9,197 lines, and `gateway` 5,121 around one struct with over 126 methods. An S3 endpoint could not call an upload without an `http.ResponseWriter`, and every feature changed the same files.

| Package | Lines before | After | Moved to |
| --- | --- | --- | --- |
| `metadata/catalog` | 9,197 | 5,980 | `schema`, `kv`, `election`, `registry`, `backup` |
| `gateway` | 5,121 | about 700 | `service`, `restapi`, `adminapi`, `httpio`, `membership`, `secrets` |

`cli` became `cli`, `command`, `upload`, `importer` and `admin`. A script moved the declarations by their type information, after the receivers had been separated by hand within each package.

## Choices

| Question | Chosen | Why not the other |
| --- | --- | --- |
| Does `Catalog` embed the store and the registry? | Yes | Most callers need nodes and videos together. Named fields would change hundreds of calls and remove no dependency. |
| Where do markers join a transaction? | `catalog` encodes its change as a `kv.Change`, whose `OnOutcome` reports the result | `kv` would have to know about pending writes. |
| The registry needs receipts and the rebuild's gate | An interface of two methods | Receipts depend on uploads, deletes and purges. |
| Does the service return HTTP statuses? | Yes, as `api.Problem` | A second set of error codes would map one to one, and receipts store the problems. |
| `format/media/title` | Not split | Its ten files use about 40 unexported names of the remuxer. |

**Wrong guess.** The registry looked separable from the incarnation. A registration can begin a rebuild, and a rebuild changes registrations, so they are one package.
