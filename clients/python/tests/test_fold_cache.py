"""The memory of cached folds."""

import tracemalloc
from typing import Any

import pytest

from tagstore import Fold
from tagstore._core import decide

LIMIT_BYTES = 1 << 20
EVENT_BYTES = LIMIT_BYTES // 10


def check_cached_bytes(monkeypatch: pytest.MonkeyPatch, fold: Fold[Any]) -> None:
    monkeypatch.setattr(decide, "_MAX_CACHED_FOLD_BYTES", LIMIT_BYTES)
    caches = decide.DecisionCaches()
    fields = {"position": 1, "type": "Noted", "tags": [], "timestamp": "2026-01-01T00:00:00Z", "historyId": "1"}
    tracemalloc.start()
    try:
        for index in range(100):
            cached = caches.open_fold(fold.select(f"note:{index}"))
            cached.apply_event({**fields, "data": str(index).ljust(EVENT_BYTES)})
            assert caches.open_fold(fold.select(f"note:{index}")) is cached
        cached_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert cached_bytes <= 3 * LIMIT_BYTES


def test_cached_events_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    check_cached_bytes(monkeypatch, Fold(initial_state=list, evolve=lambda types, event: [*types, event.type]))


def test_primitive_states_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    check_cached_bytes(monkeypatch, Fold(initial_state="", evolve=lambda _, event: event.data))


def test_cloned_states_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    check_cached_bytes(
        monkeypatch, Fold(initial_state=list, evolve=lambda notes, event: [*notes, event.data], clone=list)
    )


def test_states_that_exceed_their_events_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    fold = Fold(initial_state=dict, evolve=lambda _, event: {event.data * 4: True}, trusts_decide=True)
    check_cached_bytes(monkeypatch, fold)


def test_constant_of_all_states_evicts_none(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(decide, "_MAX_CACHED_FOLD_BYTES", LIMIT_BYTES)
    catalog = ["x" * LIMIT_BYTES]
    fold = Fold(initial_state=lambda: {"catalog": catalog}, evolve=lambda state, _: state, clone=dict)
    caches = decide.DecisionCaches()
    folds = [caches.open_fold(fold.select(f"note:{index}")) for index in range(3)]
    for cached in folds:
        cached.build_rule_state()
    assert caches.open_fold(fold.select("note:0")) is folds[0]


def test_object_that_several_states_reach_counts_once(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(decide, "_MAX_CACHED_FOLD_BYTES", LIMIT_BYTES)
    plans = [[str(seat) for seat in range(2000)] for _ in range(2)]
    fold = Fold(initial_state=dict, evolve=lambda _, event: {"plan": plans[event.data % 2]}, clone=dict)
    fields = {"position": 1, "type": "Planned", "tags": [], "timestamp": "2026-01-01T00:00:00Z", "historyId": "1"}
    caches = decide.DecisionCaches()
    folds = [caches.open_fold(fold.select(f"show:{index}")) for index in range(100)]
    for index, cached in enumerate(folds):
        cached.apply_event({**fields, "data": index})
    assert all(caches.open_fold(fold.select(f"show:{index}")) is cached for index, cached in enumerate(folds))
