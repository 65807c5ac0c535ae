"""Erasures against a node."""

from collections.abc import Sequence
from typing import Any

from tagstore import ERASURE_TYPE, Client, Decider, Decision, Event, Fold, QueryItem

names: Fold[str] = Fold(types=["Named"], initial_state="", evolve=lambda _, event: "" if event.erased else event.data)


def decide_greeting(tag: str, states: Sequence[Any]) -> Decision[str]:
    return Decision(states[0], [Event("Greeted", [tag], states[0])])


greeting = Decider("greeting", lambda tag: [names.select(tag)], decide_greeting)


def test_erasure_reaches_reads_subscribers_and_cached_folds(store: Client, tag: str) -> None:
    query = [QueryItem(tags=[tag])]
    position = store.append([Event("Named", [tag], "Ada")]).first_position
    assert store.decide(greeting, tag, idempotency_key=tag).result == "Ada"
    assert store.erase(query).event_count == 2
    assert not store.read(query).events[0].erased

    assert store.erase(query, confirm=True).event_count == 2
    assert [(event.erased, event.data) for event in store.read(query).events] == [(True, None)] * 2
    updates = store.subscribe([QueryItem(types=["Named"], tags=[tag])], after=position, includes_erasures=True)
    tombstone = next(update for update in updates if update.events).events[0]
    assert (tombstone.type, tombstone.data) == (ERASURE_TYPE, {"position": position, "type": "Named"})
    assert store.decide(greeting, tag).result == ""

    repeated = store.decide(greeting, tag, idempotency_key=tag)
    assert (repeated.result, repeated.commit and repeated.commit.duplicate) == (None, True)
