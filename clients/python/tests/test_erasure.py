"""Erasures against a node."""

import json
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest
from conftest import LONG_TIMEOUTS, run_node

from tagstore import ERASURE_TYPE, Client, Decider, Decision, Event, Fold, QueryItem, SequencedEvent, TagstoreError
from tagstore._core.folds import is_tombstone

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

    with pytest.raises(TagstoreError, match=r"^outcome_unknown") as raised:
        store.decide(greeting, tag, idempotency_key=tag)
    assert raised.value.position == position + 1


def decide_traced_greeting(command: dict[str, Any], states: Sequence[Any]) -> Decision[str]:
    data, metadata = command["text"] + states[0], {"trace": command["trace_id"]}
    return Decision("greeted", [Event("Greeted", [command["person"]], data, command["quantity"], metadata)])


@pytest.mark.parametrize(
    ("erased_types", "change", "expected_code"),
    [
        (["Greeted"], {}, None),
        (["Greeted"], {"trace_id": "2"}, None),
        (["Greeted"], {"text": "bye"}, "idempotency_key_reused"),
        (["Greeted", "Named"], {"person": "grace"}, "idempotency_key_reused"),
        (["Greeted", "Named"], {}, "outcome_unknown"),
        (["Greeted", "Named"], {"text": "bye"}, "outcome_unknown"),
        (["Greeted", "Named"], {"quantity": 2}, "outcome_unknown"),
        (["Named"], {"trace_id": "2"}, "outcome_unknown"),
    ],
)
def test_erased_key_acknowledges_only_its_command(
    store: Client, tag: str, erased_types: list[str], change: dict[str, Any], expected_code: str | None
) -> None:
    decider = Decider("greeting", lambda command: [names.select(command["person"])], decide_traced_greeting)
    command = {"person": tag, "text": "hello", "trace_id": "1", "quantity": 1}
    store.append([Event("Named", [tag], "Ada")])
    original = store.decide(decider, command, idempotency_key=tag)
    store.erase([QueryItem(erased_types, [tag])], confirm=True)
    if expected_code:
        with pytest.raises(TagstoreError, match=f"^{expected_code}") as raised:
            store.decide(decider, command | change, idempotency_key=tag)
        assert raised.value.position == original.decided_at + 1
    else:
        repeated = store.decide(decider, command | change, idempotency_key=tag)
        assert (repeated.result, repeated.decided_at) == (None, original.decided_at)


def add_amount(total: int, event: SequencedEvent) -> int:
    total += event.data or 0
    assert total <= 1
    return total


def test_fold_fails_only_on_data_that_is_not_erased(store: Client, tag: str) -> None:
    amounts = Fold(initial_state=0, evolve=add_amount)
    decider = Decider("sum", lambda tag: [amounts.select(tag)], lambda _tag, states: Decision(states[0]))
    store.append([Event("First", [tag], 1)])
    assert store.decide(decider, tag).result == 1
    # The tombstone is on the second page.
    store.append([Event("Second", [tag], 1), *[Event("Later", [tag], 0)] * 999])
    store.erase([QueryItem(["First"], [tag])], confirm=True)
    assert store.decide(decider, tag).result == 1


@pytest.mark.parametrize(
    ("data", "other_data"), [({"amount": 1}, {"amount": True}), (b"1.10", b"1.1"), (b"1.10", 1.1), (b"a", b"b")]
)
def test_erased_key_and_fold_acknowledge_no_other_data(store: Client, tag: str, data: Any, other_data: Any) -> None:
    def decide_payment(is_original: bool, states: Sequence[Any]) -> Decision[str]:
        paid = Event("Paid", [], data if is_original else other_data)
        return Decision("paid", [paid, Event("Greeted", [tag], states[0])])

    decider: Decider[bool, str] = Decider("payment", lambda _: [names.select(tag)], decide_payment)
    store.append([Event("Named", [tag], "Ada")])
    store.decide(decider, True, idempotency_key=tag)
    store.erase([QueryItem(tags=[tag])], confirm=True)
    with pytest.raises(TagstoreError, match=r"^outcome_unknown"):
        store.decide(decider, False, idempotency_key=tag)
    # An erasure before the commit hides nothing.
    store.decide(decider, True, idempotency_key=f"later {tag}")
    with pytest.raises(TagstoreError, match=r"^idempotency_key_reused"):
        store.decide(decider, False, idempotency_key=f"later {tag}")


def test_ordinary_event_of_an_earlier_release_is_no_tombstone() -> None:
    assert not is_tombstone({"type": ERASURE_TYPE, "quantity": 0, "ordinary": True})


def test_imported_erased_commit_acknowledges_no_command(tmp_path: Path) -> None:
    lines_path = tmp_path / "lines.jsonl"
    lines_path.write_text('{"type":"Greeted","tags":["ada"],"erased":true,"idempotencyKey":"key"}\n')
    decider = Decider(
        "greeting",
        lambda _: [names.select("ada")],
        lambda text, _: Decision("greeted", [Event("Greeted", ["ada"], text)]),
    )
    with run_node(tmp_path / "node", [], []) as address, Client([f"http://{address}"], **LONG_TIMEOUTS) as store:
        endpoint = json.loads((tmp_path / "node/cluster.json").read_text())["nodes"][0]["grpcAddress"]
        command = [
            os.environ["TAGSTORE_BINARY"],
            "import",
            str(lines_path),
            "--expected-events=1",
            f"--endpoints={endpoint}",
        ]
        subprocess.run(command, env={}, check=True)
        with pytest.raises(TagstoreError, match=r"^outcome_unknown") as raised:
            store.decide(decider, "bye", idempotency_key="key")
        assert raised.value.position == 1
