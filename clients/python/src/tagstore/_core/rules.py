"""Calls the functions of a decider. Each gets its own copy of the command, and its decision is encoded at once."""

import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from .codec import Fields, encode_event, encode_json, encode_limit, refuse_string
from .errors import TagstoreError
from .folds import FoldItem
from .model import Decision, Event, ResultT
from .totals import TotalItem
from .values import encode_canonical, hash_command, restore_value, snapshot_value

CommandT = TypeVar("CommandT")


@dataclass(frozen=True)
class Decider(Generic[CommandT, ResultT]):
    """Deterministic rules for a command. `decide` gets one state per item of `query`, and may run several times."""

    name: str
    query: Callable[[CommandT], Sequence[TotalItem | FoldItem]]
    decide: Callable[[CommandT, Sequence[Any]], Decision[ResultT]]


@dataclass(frozen=True, slots=True)
class EncodedDecision:
    """A decision that the application's objects no longer affect."""

    # Valid only until the next await.
    events: Sequence[Event]
    # The JSON object with the events and the result.
    body: bytes
    result_snapshot: bytes
    limits: list[Fields]


class Command:
    """A command as it was at the start of its call."""

    def __init__(self, decider: Decider[Any, Any], value: Any) -> None:
        self.decider = decider
        try:
            self.hash = hash_command(decider.name, value)
        except (TypeError, ValueError, RecursionError) as cause:
            raise TagstoreError("invalid_argument", f"the command is not a JSON value: {cause}") from cause
        self._snapshot = snapshot_value(value)

    def select_items(self) -> list[TotalItem | FoldItem]:
        items = list(self.decider.query(restore_value(self._snapshot)))
        for index, item in enumerate(items):
            if not isinstance(item, (TotalItem, FoldItem)):
                raise TypeError(f"item {index} of the query is {item!r}; expected Total.select() or Fold.select()")
        return items

    def run_rule(self, states: Sequence[Any], default_cluster_id: str) -> EncodedDecision:
        decision = self.decider.decide(restore_value(self._snapshot), states)
        if not isinstance(decision, Decision):
            raise TypeError(f"decide has returned a {type(decision).__name__}; expected a Decision")
        encode_canonical(decision.result)  # Raises unless a repeated key would get an equal result.
        refuse_string("events", decision.events)
        refuse_string("limits", decision.limits)
        events = list(decision.events)
        body = encode_json({"events": [encode_event(event) for event in events], "result": decision.result})
        limits = [json.loads(encode_json(encode_limit(limit, default_cluster_id))) for limit in decision.limits]
        return EncodedDecision(events, body, snapshot_value(decision.result), limits)
