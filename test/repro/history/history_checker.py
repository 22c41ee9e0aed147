#!/usr/bin/env python3
"""Checks a history of history_load.py. Usage: history_checker.py HISTORY.json [--self-test]. Versions are identified by the SHA-256 of their content."""
import collections, copy, json, math, sys
from lifecycle_checker import TAKEDOWN_SECONDS, LifecycleChecker

AUTHORIZATION_SECONDS, SCHEDULING_MARGIN = 1.25, 0.5
RECOVERY_SECONDS = 1.5  # A request that starts within this time after a fault's end counts as affected by the fault.
WRITE_KINDS = ("put", "delete", "rollback")


def is_unknown(operation):
    return operation["status"] == 0 or operation["status"] >= 500


def may_apply(operation):
    return is_unknown(operation) or 200 <= operation["status"] < 300


def get_latest_effect(operation):
    return math.inf if is_unknown(operation) else operation["end"]


def format_operation(operation):
    return json.dumps({key: round(value, 3) if isinstance(value, float) else value[:8] if key in ("digest", "replaced", "condition", "path_digest", "version") and value else value
                       for key, value in operation.items() if key not in ("retained", "may_be_purged")})


def apply_operation(state, operation):
    """Return the next state, or None if the operation's result is impossible. The state is (current, versions since the last delete, was_deleted)."""
    current, lineage, was_deleted = state
    kind, status, digest, condition = operation["kind"], operation["status"], operation.get("digest"), operation.get("condition")
    if kind in WRITE_KINDS:
        holds = condition is None or (current is None if condition == "absent" else current == condition)
        if status == 412:
            return None if holds else state
        if status == 404:
            return state if digest not in lineage or operation["may_be_purged"] and digest != current else None
        if not holds or kind == "rollback" and digest not in lineage:
            return None
        if kind == "delete":
            return (None, frozenset(), was_deleted or current is not None)
        if not is_unknown(operation) and "is_object" not in operation and operation["replaced"] != (None if current == digest else current):
            return None
        return (digest, lineage | {digest}, was_deleted)
    if kind == "purge":
        if "in the trash" in operation.get("detail", ""):
            return state if was_deleted and digest not in lineage else None
        return state if (status == 409) == (current == digest) else None
    if kind == "start":
        is_valid = operation["path_digest"] in lineage
        return state if (not is_valid if status == 404 else is_valid and digest == current) else None
    if kind == "get" and status == 404 and was_deleted and not operation["deleted"]:
        return None
    return state if digest == current else None


def group_unknown_writes(operations):
    """Return the writes with an unknown outcome by start, each with the mask of the earlier ones that have the same effect.
    No answer distinguishes uploads whose digest no other request names, so a search needs only the earliest unused one."""
    counts = collections.Counter(operation.get(key) for operation in operations for key in ("digest", "replaced", "condition", "path_digest"))
    masks, grouped = collections.defaultdict(int), []
    for index, write in enumerate(sorted(filter(is_unknown, operations), key=lambda operation: operation["start"])):
        if write["kind"] == "put" and counts[write["digest"]] == 1:
            write = {**write, "digest": "unobserved"}
        effect = (write["kind"], write.get("digest"), write.get("condition"))
        grouped.append((write, masks[effect]))
        masks[effect] |= 1 << index
    return grouped


def find_nonlinearizable(operations):
    """Return None, or the operation at which the longest linearization ends. Writes with an unknown outcome are optional."""
    known = sorted((operation for operation in operations if not is_unknown(operation)), key=lambda operation: operation["start"])
    unknown = group_unknown_writes(operations)
    stack, visited, furthest = [(0, 0, (None, frozenset(), False))], collections.defaultdict(list), (-1, None)
    for _ in range(3_000_000):
        if not stack:
            return furthest[1]
        known_mask, unknown_mask, state = stack.pop()
        if any(mask & unknown_mask == mask for mask in visited[known_mask, state]):
            continue
        visited[known_mask, state].append(unknown_mask)
        candidates, earliest = [], None
        for index in range((~known_mask & known_mask + 1).bit_length() - 1, len(known)):
            if earliest and known[index]["start"] > earliest["end"]:
                break
            if not known_mask >> index & 1:
                candidates.append(index)
                earliest = min(earliest or known[index], known[index], key=lambda operation: operation["end"])
        if not candidates:
            return None
        furthest = max(furthest, (known_mask.bit_count(), earliest), key=lambda entry: entry[0])
        successors = [(known_mask | 1 << index, unknown_mask, next_state) for index in candidates if (next_state := apply_operation(state, known[index])) is not None]
        reads = [successor for successor in successors if successor[2] == state and not (known[(successor[0] ^ known_mask).bit_length() - 1]["kind"] == "delete")]
        if reads:
            stack.append(reads[0])
            continue
        stack += [(known_mask, unknown_mask | 1 << index, next_state) for index, (operation, earlier_mask) in enumerate(unknown)
                  if unknown_mask & (earlier_mask | 1 << index) == earlier_mask and operation["start"] <= earliest["end"] and (next_state := apply_operation(state, operation)) not in (None, state)]
        stack += successors[::-1]
    return {"kind": "search limit exceeded", "id": operations[0]["id"]}


class Checker:
    def __init__(self, history):
        self.operations, self.faults, self.events, self.member_count = history["operations"], history["faults"], history["purge_events"], history["member_count"]
        self.violations, self.by_id = [], collections.defaultdict(list)
        self.digests, self.changes = history["digests"], history["changes"]
        for operation in self.operations:
            if operation["kind"] in ("source", "start", "file") and "version" in operation:
                operation["digest"] = self.digests.get(operation["version"])
            if operation["status"] != -1 and not (operation["kind"] == "put" and "is being rebuilt" in operation.get("detail", "")):  # Neither can take effect.
                self.by_id[operation["id"]].append(operation)

    def add_violation(self, category, operation, detail=""):
        self.violations.append((category, operation, detail))

    def list_faults(self, start, end, prefix=""):
        return [fault for fault in self.faults if fault["node"].startswith(prefix) and fault["start"] <= end and (fault["end"] or math.inf) >= start]

    def has_fault(self, name, start, end):
        return any(fault["node"] == name for fault in self.list_faults(start, end))

    def has_majority(self, start, end):
        faults = self.list_faults(start, end, "m")
        return all(len({fault["node"] for fault in self.list_faults(time, time, "m")}) <= self.member_count // 2 for time in [start] + [max(start, fault["start"]) for fault in faults])

    def check_linearizability(self, operations):
        """C32, C36, K1, K2, K3, K7, K9."""
        purges, selected = [operation for operation in operations if operation["kind"] == "purge" and may_apply(operation)], []
        for operation in operations:
            kind, status = operation["kind"], operation["status"]
            if kind == "rollback":
                operation["may_be_purged"] = any(purge["digest"] in (None, operation["digest"]) and purge["start"] <= operation["end"] for purge in purges)
            if kind in WRITE_KINDS and (may_apply(operation) or status in (404, 412)) or kind == "purge" and operation["digest"] and status in (200, 409):
                selected.append(operation)
            elif kind in ("get", "list", "versions", "source", "start") and (status == 404 or status in (200, 206) and (operation.get("digest") or kind in ("list", "versions"))):
                selected.append(operation)
            elif kind == "file" and status == 200 and operation.get("digest"):
                selected.append(operation)
        if selected and (operation := find_nonlinearizable(selected)):
            self.add_violation("C32 not linearizable", operation)

    def check_versions(self, operations):
        """C10, C34, K9, K33, K46: a version or public file is served unless a write may have removed it, and refused after one has."""
        select = lambda *kinds: [operation for operation in operations if operation["kind"] in kinds and may_apply(operation)]
        puts, deletes, purges, publications = {put["digest"]: put for put in select("put")}, select("delete"), select("purge"), select("publish")
        # A hiding that a concurrent delete ends with 404 may have changed some versions.
        hidings = [operation for operation in operations if operation["kind"] in ("hide", "withdraw")]
        seen_at = {}
        for operation in operations:
            if 200 <= operation["status"] < 300 and operation.get("digest") and operation["kind"] != "purge":
                seen_at[operation["digest"]] = min(seen_at.get(operation["digest"], math.inf), operation["end"])
        removable_at = {digest: min([write["start"] for write in deletes + purges if write.get("digest") in (None, digest) and get_latest_effect(write) >= put["start"]], default=math.inf) for digest, put in puts.items()}
        removed_at = {digest: min([write["end"] for write in deletes + purges if not is_unknown(write) and write["start"] > time and (write["kind"] == "delete" or write["digest"] == digest and write["purged_count"])], default=math.inf) for digest, time in seen_at.items()}
        for operation in operations:
            kind, status, digest = operation["kind"], operation["status"], operation.get("digest")
            if kind == "versions" and status == 200:
                listed = set(operation["retained"]) | {digest}
                for other, time in seen_at.items():
                    if other not in listed and time < operation["start"] and removable_at.get(other, 0) > operation["end"]:
                        self.add_violation("K9 version lost", operation, other[:8])
                    elif other in listed and removed_at[other] + TAKEDOWN_SECONDS < operation["start"]:
                        self.add_violation("C35 removed version listed", operation, other[:8])
            if kind == "rollback" and status == 200 and removed_at.get(digest, math.inf) < operation["start"]:
                self.add_violation("K9 rollback to a removed version", operation)
            if kind == "purge" and digest in seen_at:
                others = [write for write in purges if write is not operation and write["digest"] in (None, digest) and write["start"] < operation["end"]]
                if "in the trash" in operation.get("detail", ""):
                    if any(write["digest"] and write.get("purged_count") and write["end"] < operation["start"] for write in others):
                        self.add_violation("K9 purged version is in the trash", operation)
                elif status == 200 and not others and any(not is_unknown(write) and seen_at[digest] < write["start"] and write["end"] < operation["start"] for write in deletes):
                    self.add_violation("K9 purge of a version in the trash succeeds", operation)
            if kind not in ("resource", "authorize", "file") or digest not in puts:
                continue
            resource, is_served = operation.get("resource", "poster.jpg"), 200 <= status < 300
            if is_served and resource == "private.txt":
                self.add_violation("K33 private file served", operation)
            if is_served and removed_at[digest] + TAKEDOWN_SECONDS < operation["start"]:
                window = (operation["start"] - TAKEDOWN_SECONDS, operation["end"])
                if not self.has_fault(operation["gateway"], *window) and self.has_majority(*window):
                    self.add_violation("C34 removed version served", operation, f"removed at {removed_at[digest]:.2f}")
            if is_served and resource == "poster.jpg":
                hidden_at = max([write["start"] for write in hidings if write["kind"] == "hide" and write["status"] == 200 and write["end"] < operation["start"]], default=None)
                if hidden_at is None and not puts[digest]["is_public"]:
                    hidden_at = puts[digest]["start"]
                if hidden_at and not any(write["start"] < operation["end"] and get_latest_effect(write) > hidden_at for write in publications):
                    self.add_violation("K33 hidden file served", operation, f"hidden at {hidden_at:.2f}")
            if status in (403, 404) and removable_at[digest] > operation["end"]:
                may_be_hidden = not puts[digest]["is_public"] or any(write["start"] < operation["end"] and get_latest_effect(write) > puts[digest]["start"] for write in hidings)
                # A hiding also applies to later uploads, until a publication.
                published_at = max([write["start"] for write in publications if not is_unknown(write) and write["end"] < puts[digest]["start"]], default=-math.inf)
                may_be_hidden = may_be_hidden or any(may_apply(write) and write["start"] < operation["end"] and get_latest_effect(write) > published_at for write in hidings)
                if resource == "segment" or resource == "poster.jpg" and not may_be_hidden:
                    self.add_violation("C10 existing resource refused", operation)

    def check_tracks(self, operations):
        """K38."""
        additions, removals = ({operation["name"]: operation for operation in operations if operation["kind"] == kind} for kind in ("track_add", "track_remove"))
        for operation in operations:
            if operation["kind"] == "track_list" and operation["status"] == 200:
                for name, addition in additions.items():
                    removal, is_listed = removals.get(name), name in operation["names"]
                    if not is_listed and addition["status"] == 200 and addition["end"] < operation["start"] and not (removal and may_apply(removal) and removal["start"] < operation["end"]):
                        self.add_violation("K38 added track lost", operation, name)
                    if is_listed and (not may_apply(addition) or removal and removal["status"] == 200 and removal["end"] < operation["start"]):
                        self.add_violation("K38 removed track listed", operation, name)
            elif operation["kind"].startswith("track") and 400 <= operation["status"] < 500:
                self.add_violation("K38 unexpected status", operation)

    def check_purge_events(self, video_id, operations):
        """K51."""
        events = [event for event in self.events if event["video_id"] == video_id]
        causes = {"video_deleted": ("delete",), "version_purged": ("delete", "purge"), "public_files_changed": ("hide", "publish", "withdraw")}
        for event in events:
            if not any(operation["kind"] in causes[event["event"]] and operation["start"] + TAKEDOWN_SECONDS - 0.1 <= event["time"] for operation in operations):
                self.add_violation("K51 early or spurious event", event)
        has_event = lambda name, version, start: any(event["event"] in name and version in (None, event["version"]) and event["time"] >= start for event in events)
        listings = [operation for operation in operations if operation["kind"] == "versions" and operation["status"] in (200, 404)]
        if listings:
            final = max(listings, key=lambda operation: operation["start"])
            for put in operations:
                if put["kind"] == "put" and put["status"] == 201 and put["digest"] not in final.get("retained", []) + [final.get("digest")] and put["end"] < final["start"]:
                    # The event of a delete names the current version, and its path_prefix covers all. It is due 10 s after the last proof that this one existed.
                    existed_at = max(read["start"] for read in operations if 200 <= read["status"] < 300 and read["kind"] in ("put", "rollback", "get", "list", "versions", "source", "start")
                                     and put["digest"] in (read.get("digest"), read.get("replaced"), *read.get("retained", [])))
                    due_at = existed_at + TAKEDOWN_SECONDS - 0.1
                    if not has_event(("version_purged",), put["version"], due_at) and not has_event(("video_deleted",), None, due_at):
                        self.add_violation("K51 removed version without an event", put)
        for operation in operations:
            if operation.get("hidden_count") and not has_event(("public_files_changed", "video_deleted", "version_purged"), None, operation["start"] + TAKEDOWN_SECONDS - 0.1):
                self.add_violation("K51 hiding without an event", operation)

    def check_lifecycle(self, video_id, operations):
        pages = [page for page in self.by_id[""] if page.get("has_more") is False]
        rebuilt_at = min((fault["start"] for fault in self.faults if fault["kind"] == "catalog_loss"), default=math.inf)
        self.violations += LifecycleChecker(operations, [change for change in self.changes if change["id"] == video_id], rebuilt_at).run_checks(pages)

    def check_object(self, key, operations):
        """An S3 key is a linearizable register. After the deletion of its prefix's entry, the video stays deleted, and only commits and downloads of it are refused."""
        entry_key = "/".join(key.split("/")[:2]) + "/r0/index.m3u8"
        takedown = next((operation for operation in self.by_id.get(entry_key, []) if "is_takedown" in operation), {"start": math.inf, "status": 0})
        selected = []
        for operation in operations:
            kind, status, precedes_takedown = operation["kind"].removeprefix("s3_"), operation["status"], operation["end"] < takedown["start"]
            if kind == "video" and status == 200 and takedown["status"] == 204:
                self.add_violation("S3 video survives the deletion of its entry", operation)
            elif kind not in ("get", "video") and 400 <= status < 500 and (precedes_takedown or kind not in ("commit", "source")):
                self.add_violation("S3 request refused", operation)
            elif kind in ("put", "delete") and may_apply(operation) or kind == "get" and status in (200, 404):
                selected.append({**operation, "kind": kind, "is_object": True, "deleted": True})
        if selected and (operation := find_nonlinearizable(selected)):
            self.add_violation("S3 object not linearizable", operation)

    def check_availability(self):
        """C5, C8, C9, C33, K6, K46."""
        for operation in self.operations:
            status, start, end = operation["status"], operation["start"], operation["end"]
            if "error" in operation or status in (401, 410, 500) or status == 400 and operation["kind"] != "s3_commit" or status == 409 and operation["kind"] not in ("purge", "undelete", "s3_commit") and not operation.get("period"):
                self.add_violation("wrong response", operation)
            if self.has_fault(operation["gateway"], start - RECOVERY_SECONDS, end):
                continue
            if operation["kind"] == "authorize":
                if end - start > AUTHORIZATION_SECONDS + SCHEDULING_MARGIN:
                    self.add_violation("K46 slow authorization", operation)
            elif (status <= 0 or status >= 500) and "keep publishing" not in operation.get("detail", "") and self.has_majority(start - RECOVERY_SECONDS, end):
                self.add_violation("unavailable " + operation["kind"], operation)
        for fault in self.faults:
            if fault.get("is_ready") is False or fault.get("exit_status") is not None:
                self.add_violation("node did not recover", fault)

    def run_checks(self):
        for video_id, operations in list(self.by_id.items()):
            if video_id.startswith("lifecycle-"):
                self.check_lifecycle(video_id, operations)
            elif "/" in video_id:
                self.check_object(video_id, operations)
            else:
                self.check_linearizability(operations)
                self.check_versions(operations)
                self.check_tracks(operations)
                self.check_purge_events(video_id, operations)
        self.check_availability()
        return self.violations

    def print_report(self, example_count=3):
        print(len(self.operations), "requests;", len(self.faults), "faults;", len(self.events), "purge events;", "statuses:", dict(collections.Counter(operation["status"] for operation in self.operations)))
        starts = [start for start in self.operations if start["kind"] == "start" and start["status"] == 200]
        print(len(self.changes), "changes;", sum(operation["kind"].startswith("s3_") for operation in self.operations), "S3 operations;",
              sum(not self.has_majority(start["start"], start["start"]) for start in starts), "of", len(starts), "successful starts without a majority")
        for category, count in collections.Counter(violation[0] for violation in self.violations).items():
            print(f"== {category}: {count}")
            matches = [violation for violation in self.violations if violation[0] == category]
            for _, operation, detail in matches[::max(1, len(matches) // example_count)][:example_count]:
                print("  ", format_operation(operation), detail)
                if "gateway" in operation:
                    print("      faults:", " ".join(f"{fault['node']}:{fault['kind']}:{fault['start']:.1f}-{fault['healed']:.1f}" for fault in self.list_faults(operation["start"] - 6, operation["end"])))


def run_self_test(history):
    """Alter the history in several ways. Return whether each alteration adds a violation of the expected category."""
    def alter_first(altered, predicate, **fields):
        next(operation for operation in altered["operations"] if predicate(operation)).update(fields)

    def read_stale_version(altered):
        put = next(operation for operation in altered["operations"] if operation["kind"] == "put" and operation.get("replaced"))
        altered["operations"].append({**put, "kind": "get", "status": 200, "digest": put["replaced"], "start": put["start"] - 200, "end": put["start"] - 199})

    def serve_refused(altered, resource, status):
        for operation in altered["operations"]:
            if operation["kind"] == "resource" and operation["resource"] == resource and operation["status"] == status:
                operation["status"] = 200

    alterations = {
        "C32 not linearizable": read_stale_version,
        "C34 removed version served": lambda altered: serve_refused(altered, "segment", 404),
        "K33 hidden file served": lambda altered: serve_refused(altered, "poster.jpg", 403),
        "C10 existing resource refused": lambda altered: [operation.update(status=404) for operation in altered["operations"] if operation["kind"] == "resource"],
        "K9 version lost": lambda altered: [operation.update(retained=[]) for operation in altered["operations"] if "retained" in operation],
        "K9 purge of a version in the trash succeeds": lambda altered: [operation.update(status=200, detail="", purged_count=0) for operation in altered["operations"] if "in the trash" in operation.get("detail", "")],
        "K38 added track lost": lambda altered: alter_first(altered, lambda operation: len(operation.get("names", [])) > 4, names=[]),
        "K51 removed version without an event": lambda altered: altered["purge_events"].clear(),
        "answer contradicts the change log": lambda altered: alter_first(altered, lambda operation: operation.get("state") == "withdrawn", state="available"),
        "segment served 10 s after a takedown": lambda altered: [operation.update(status=200) for operation in altered["operations"] if operation["kind"] == "segment"],
        "playable segment refused": lambda altered: [operation.update(status=403) for operation in altered["operations"] if operation["kind"] == "segment"],
        "write logged twice": lambda altered: altered["changes"].extend(altered["changes"][:]),
        "acknowledged write logged late": lambda altered: [change.update(seen_at=change["seen_at"] + 5) for change in altered["changes"]],
        "erasure has kept a video": lambda altered: [operation.update(kind="erase") for operation in altered["operations"] if operation.get("versions")],
        "S3 object not linearizable": lambda altered: [operation.update(status=404, digest=None) for operation in altered["operations"] if operation.get("source") == "s3_list"],
        "S3 video survives the deletion of its entry": lambda altered: [operation.update(status=200) for operation in altered["operations"] if operation["kind"] == "s3_video"],
        "unavailable get": lambda altered: [operation.update(status=503) for operation in altered["operations"] if operation["kind"] == "get"],
    }
    count_violations = lambda altered, category: sum(violation[0] == category for violation in Checker(altered).run_checks())
    results = []
    for category, alter_history in alterations.items():
        alter_history(altered := copy.deepcopy(history))
        results.append(count_violations(altered, category) > count_violations(history, category))
        print("detected" if results[-1] else "MISSED", category)
    return all(results)


if __name__ == "__main__":
    loaded = json.load(open(sys.argv[1]))
    if "--self-test" in sys.argv:
        sys.exit(0 if run_self_test(loaded) else 1)
    checker = Checker(loaded)
    checker.run_checks()
    checker.print_report()
    sys.exit(1 if checker.violations else 0)
