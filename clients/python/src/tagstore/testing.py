"""Finds rules that break the contract for folds. It is for an application's tests, and needs no cluster."""

import json
from collections.abc import Sequence
from typing import Any

from ._core.codec import Fields, decode_event, encode_event, encode_json, select_events
from ._core.folds import CachedFold, FoldItem
from ._core.model import Event, QueryItem, TotalValue
from ._core.rules import Command, CommandT, Decider
from ._core.totals import ComparedTotal, Guard, TotalItem

_TIMESTAMP = "2000-01-01T00:00:00.000000000Z"


def check_decider(decider: Decider[CommandT, Any], commands: Sequence[CommandT], events: Sequence[Event] = ()) -> None:
    """Runs `commands` twice after `events`, on new and on cached states. Raises AssertionError if an outcome differs.

    That finds a rule that is not deterministic or changes memory outside its state, a `clone` that shares what the
    rules change, and a false `trusts_decide`, if the outcomes depend on it. Limits are compared, but not applied.
    """
    copies = [Command(decider, command) for command in commands]
    body = encode_json({"events": [encode_event(event) for event in events]})
    plain_run, cached_run = _Run(body, caches_states=False), _Run(body, caches_states=True)
    expected_outcomes = [plain_run.run_command(command) for command in copies]
    for index, (command, expected) in enumerate(zip(copies, expected_outcomes, strict=True)):
        if (actual := cached_run.run_command(command)) != expected:
            raise AssertionError(
                f"decider {decider.name!r} is impure, or a fold's clone or trusts_decide is wrong: command {index}, "
                f"{commands[index]!r}, gave {expected} on new states and {actual} in the second run"
            )


class _Run:
    """A log in memory, and the states that were folded from it."""

    def __init__(self, body: bytes, caches_states: bool) -> None:
        self._caches_states = caches_states
        self._folds: dict[FoldItem, CachedFold] = {}
        self._log: list[str] = []
        self._append_events(body)

    def run_command(self, command: Command) -> str:
        """Returns the description of the items and the decision."""
        items = command.select_items()
        decision = command.run_rule([self._build_state(item) for item in items], "")
        self._append_events(decision.body)
        return f"{decision.body.decode()} with the limits {decision.limits} on {[item.item for item in items]}"

    def _append_events(self, body: bytes) -> None:
        for fields in json.loads(body)["events"]:
            stored = {**fields, "position": len(self._log) + 1, "historyId": "test", "timestamp": _TIMESTAMP}
            stored["tags"] = sorted(set(fields.get("tags", ())))
            self._log.append(json.dumps(stored))

    def _read_events(self, item: QueryItem, after: int) -> list[Fields]:
        events = map(json.loads, self._log[after:])
        return [fields for fields in events if select_events(item, [Event(fields["type"], fields.get("tags", ()))])]

    def _build_state(self, item: TotalItem | FoldItem) -> Any:
        if isinstance(item, TotalItem):
            quantities = [decode_event(fields).quantity for fields in self._read_events(item.item, 0)]
            return ComparedTotal(Guard(TotalValue(len(quantities), sum(quantities))))
        fold = self._folds.setdefault(item, CachedFold(item)) if self._caches_states else CachedFold(item)
        for fields in self._read_events(item.item, fold.position):
            fold.apply_event(fields)
        fold.position = len(self._log)
        return fold.build_rule_state()
