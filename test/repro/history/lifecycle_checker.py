"""Checks the requests of lifecycle_load.py. The change log orders the writes of an ID, so a replay gives its states, and each answer must match one in real-time order."""
import bisect, collections
from typing import Callable, Iterator, NamedTuple

TAKEDOWN_SECONDS = 10
PERIODS = {"available": {"from": "2001-01-01T00:00:00Z", "until": "2200-01-01T00:00:00Z"}, "scheduled": {"from": "2200-01-01T00:00:00Z"}, "expired": {"until": "2001-01-01T00:00:00Z"}}
# These compare with the bounds of PERIODS as the times do.
NO_START, NOW, NO_END = "0", "2100", "9"
Violation = tuple[str, dict, str]


class Title(NamedTuple):
    """One video from its first upload. versions and digests are in upload order."""
    versions: tuple = ()
    digests: tuple = ()
    start: str = NO_START
    end: str = NO_END
    is_withdrawn: bool = False

    def get_state(self) -> str:
        return "withdrawn" if self.is_withdrawn else "scheduled" if NOW < self.start else "available" if NOW < self.end else "expired"

    def replace_bounds(self, period: str | None) -> "Title":
        bounds = PERIODS.get(period, {})
        return self._replace(start=bounds.get("from", self.start), end=bounds.get("until", self.end))

    def apply_action(self, action: str) -> "Title":
        if action == "publish":
            return self._replace(is_withdrawn=False, start=self.start if self.start < NOW else NO_START, end=self.end if NOW < self.end else NO_END)
        return self._replace(is_withdrawn=True) if action == "withdraw" else self._replace(start=NO_START, end=NO_END).replace_bounds(action)

    def intersect(self, other: "Title") -> "Title":
        return self._replace(start=max(self.start, other.start), end=min(self.end, other.end), is_withdrawn=self.is_withdrawn or other.is_withdrawn)


class State(NamedTuple):
    current: Title | None = None
    trash: tuple = ()

    def get_inherited(self, period: str | None) -> Title:
        """Return what an upload with period adds its version to."""
        return (self.current or (self.trash[-1]._replace(versions=(), digests=()) if self.trash else Title())).replace_bounds(period)

    def restrict_trash(self, action: str) -> "State | None":
        """Return None unless action withdraws the last deleted video, or shortens its period."""
        if not self.trash:
            return None
        last, edited = self.trash[-1], self.trash[-1].apply_action(action)
        if edited.intersect(last) != edited or edited == last and not last.is_withdrawn:
            return None
        restriction = Title(is_withdrawn=edited.is_withdrawn) if (edited.start, edited.end) == (last.start, last.end) else edited
        return State(None, tuple(title.intersect(restriction) for title in self.trash))


def apply_change(state: State, change: dict, request: dict, follows_rebuild: bool) -> State | None:
    """Return None if the change is impossible in state."""
    (current, trash), version, operation = state, change.get("version"), change["operation"]
    if operation == "upload":
        title = state.get_inherited(request["period"])
        return State(title._replace(versions=title.versions + (version,), digests=title.digests + (request["digest"],)), trash) if title.start < title.end or not request["period"] else None
    if operation == "erase":
        return None if current and version in current.versions else State(current, tuple(title for title in trash if title.versions[-1] != version))
    if operation == "undelete":
        is_possible = not current and trash and trash[-1].versions[-1] == version
        return State(trash[-1], trash[:-1]) if is_possible else None
    if operation == "delete" and not current and not version and follows_rebuild:  # A node that the rebuild did not read may have a version.
        return state
    if not current and any(title.versions[-1] == version for title in trash):
        return state if operation == "delete" else state.restrict_trash(request["action"])
    if not current or current.versions[-1] != version:
        return None
    return State(None, trash + (current,)) if operation == "delete" else State(current.apply_action(request["action"]), trash)


def matches_answer(state: State, operation: dict, is_logged: bool) -> bool:
    """For a write with an entry, state is the one after it."""
    (current, trash), kind, status = state, operation["kind"], operation["status"]
    if kind == "trash":
        return operation["versions"] == sorted(title.versions[-1] for title in trash)
    if kind == "erase":
        return status in (200, 404)
    if kind == "delete":
        return not current
    if kind == "undelete" and status != 200:
        return status == 409 if current else status == 404 and not trash
    if kind == "upload" and status == 409:
        return (title := state.get_inherited(operation["period"])).start >= title.end
    if kind == "availability" and not current:
        restricted = state.restrict_trash(operation["action"])
        return status == 404 and not restricted or status == 200 and (is_logged or restricted == state) and operation["state"] == trash[-1].get_state()
    if kind == "start" and current and operation["path_digest"] not in current.digests or not current:
        return status == 404
    if kind == "start" and status != 200:
        return status == 403 and current.get_state() != "available"
    if kind == "availability" and current.apply_action(operation["action"]) != current:
        return False
    return status < 300 and operation.get("version", current.versions[-1]) == current.versions[-1] and operation.get("state", "available") == current.get_state()


class LifecycleChecker:
    def __init__(self, operations: list[dict], changes: list[dict], rebuilt_at: float) -> None:
        self.operations, self.changes, self.rebuilt_at = sorted(operations, key=lambda operation: operation["start"]), changes, rebuilt_at
        self.states, self.requests, self.indexes = [State()], [], collections.defaultdict(list)

    def replay_changes(self) -> Iterator[Violation]:
        requests = {str(operation["number"]): operation for operation in self.operations if "number" in operation}
        for change in self.changes:
            request = requests.get(change.get("address", "").split(" ")[0])
            if not request or request["kind"] != change["operation"] or 400 <= request["status"] < 500:
                yield "change without a write", change, ""
            elif self.indexes[request["number"]] and request["kind"] != "erase":
                yield "write logged twice", request, ""
            elif (state := apply_change(self.states[-1], change, request, request["start"] > self.rebuilt_at)) is None:
                yield "impossible change", request, str(self.states[-1])
            else:
                self.indexes[request["number"]].append(len(self.states))
                self.states.append(state)
                self.requests.append(request)

    def check_order(self) -> Iterator[Violation]:
        """Give each answer the first state that it matches, from the last one that any earlier answer or page of the log has shown."""
        shown = [(change["seen_at"], index + 1) for index, change in enumerate(self.changes)]
        find_first = lambda time: max((index for end, index in shown if end < time), default=0)
        for operation in self.operations:
            if not 0 < operation["status"] < 500:
                continue
            first, logged = find_first(operation["start"]), self.indexes.get(operation.get("number"))
            last = next((index for index, request in enumerate(self.requests) if request["start"] > operation["end"]), len(self.requests))
            if operation["kind"] == "segment":
                yield from self.check_segment(operation, self.states[find_first(operation["start"] - TAKEDOWN_SECONDS):last + 1], self.states[first:last + 1])
                continue
            if logged:
                candidates = [logged[-1]] if first < logged[0] and logged[-1] <= last else []
            else:
                candidates = [] if operation["kind"] in ("upload", "undelete") and operation["status"] < 300 else range(first, last + 1)
            index = next((index for index in candidates if matches_answer(self.states[index], operation, bool(logged))), None)
            if index is None:
                yield "answer contradicts the change log", operation, f"entries {logged}, states {first} to {last}, the first is {self.states[first]}"
                continue
            shown.append((operation["end"], index))
            if operation["kind"] == "erase" and (kept := set.intersection(*(set(state.trash) for state in self.states[first:last + 1]))):
                yield "erasure has kept a video", operation, str(kept)

    def check_segment(self, operation: dict, recent_states: list[State], concurrent_states: list[State]) -> Iterator[Violation]:
        is_playable: Callable[[State], bool] = lambda state: bool(state.current) and operation["version"] in state.current.versions and state.current.get_state() == "available"
        if operation["status"] == 200 and not any(map(is_playable, recent_states)):
            yield "segment served 10 s after a takedown", operation, str(recent_states[0])
        elif operation["status"] != 200 and all(map(is_playable, concurrent_states)):
            yield "playable segment refused", operation, ""

    def check_log_delay(self, pages: list[dict]) -> Iterator[Violation]:
        """A read that reaches the end of the log has every write that was acknowledged before it."""
        for change, request in zip(self.changes, self.requests):
            index = bisect.bisect(pages, request["end"], key=lambda page: page["start"])
            if 200 <= request["status"] < 300 and index < len(pages) and pages[index]["end"] < change["seen_at"]:
                yield "acknowledged write logged late", request, ""

    def run_checks(self, complete_pages: list[dict]) -> list[Violation]:
        return list(self.replay_changes()) or [*self.check_order(), *self.check_log_delay(complete_pages)]
