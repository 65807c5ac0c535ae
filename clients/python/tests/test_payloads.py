"""Payloads that the store accepts, and Python's json module does not."""

import urllib.request

import pytest

from tagstore import Client, Decider, Decision, Event, Fold, QueryItem

ORDINARY_DATA = {"data": ['"data":', "\\", "},"], "result": {}}
payloads = Fold(initial_state=list, evolve=lambda state, event: [*state, event.data])


@pytest.mark.parametrize("text", ["[" * 9900 + "]" * 9900, "7" * 5000], ids=["deep nesting", "long integer"])
def test_undecodable_payload_arrives_as_bytes(url: str, store: Client, tag: str, text: str) -> None:
    body = f'{{"events":[{{"type":"Sold","tags":["{tag}"],"data":{text}}}],"idempotencyKey":"{tag}","result":{text}}}'
    urllib.request.urlopen(f"{url}/v1/append", body.encode()).close()
    store.append([Event("Sold", [tag], ORDINARY_DATA)])
    query, expected = [QueryItem(tags=[tag])], [text.encode(), ORDINARY_DATA]

    assert [event.data for event in store.read(query).events] == expected
    assert next(update for update in store.subscribe(query) if update.events).events[0].data == expected[0]
    decider = Decider("compare", lambda tag: [payloads.select(tag)], lambda _, states: Decision(states[0] == expected))
    assert store.decide(decider, tag).result
    assert store.lookup_key(tag).result == store.check(idempotency_key=tag).receipt.result == expected[0]
