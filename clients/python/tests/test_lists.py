"""No argument takes a str for a list."""

from collections.abc import Callable
from typing import Any

import pytest

from tagstore import Client, Condition, Decider, Decision, Event, Fold, Limit, QueryItem, TagstoreError, Total
from tagstore.testing import check_decider


def build_decider(decision: Decision[str]) -> Decider[str, str]:
    return Decider("constant", lambda tag: [Total("A").select(tag)], lambda _tag, _states: decision)


CALLS: dict[str, Callable[[Client, Any], object]] = {
    "endpoints": lambda _store, text: Client(text),
    "Fold.types": lambda _store, text: Fold(types=text, initial_state=0, evolve=lambda count, _event: count),
    "Total with a list": lambda _store, text: Total([text]).select(),
    "select with a list": lambda _store, text: Total().select([text]),
    "events": lambda store, text: store.append(text),
    "Event.tags": lambda store, text: store.append([Event("A", text)]),
    "limits": lambda store, text: store.append([Event("A")], limits=text),
    "Limit.item": lambda store, text: store.check(limits=[Limit(QueryItem(text, ["a"]), max_count=1)]),
    "Condition": lambda store, text: store.check(condition=Condition(text)),
    "QueryItem.types": lambda store, text: store.read([QueryItem(text, ["a"])]),
    "QueryItem.tags": lambda store, text: store.read([QueryItem(["A"], text)]),
    "read": lambda store, text: store.read(text),
    "read_pages": lambda store, text: next(store.read_pages(text)),
    "count": lambda store, text: store.count(text),
    "subscribe": lambda store, text: next(store.subscribe(text)),
    "erase": lambda store, text: store.erase(text),
    "Decision.events": lambda store, text: store.decide(build_decider(Decision("", text)), "a"),
    "Decision.limits": lambda store, text: store.decide(build_decider(Decision("", [Event("A")], text)), "a"),
    "check_decider": lambda _store, text: check_decider(build_decider(Decision("")), ["a"], [Event("A", text)]),
}


@pytest.mark.parametrize("text", ["Sold", ""])
@pytest.mark.parametrize("name", CALLS)
def test_string_is_no_list(store: Client, name: str, text: str) -> None:
    with pytest.raises((TagstoreError, TypeError, ValueError)) as raised:
        CALLS[name](store, text)
    assert getattr(raised.value, "code", "invalid_argument") in ("invalid_argument", "decider_failed")
