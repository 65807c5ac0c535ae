"""The memory of cached folds."""

import tracemalloc
from typing import Any

import pytest

from tagstore import Fold
from tagstore._core import decide

LIMIT_BYTES = 1 << 20
EVENT_BYTES = LIMIT_BYTES // 10


class LimitExceededError(Exception):
    """The cache holds more than its limit."""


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
    if cached_bytes > 3 * LIMIT_BYTES:
        raise LimitExceededError(cached_bytes)


def test_cached_events_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    check_cached_bytes(monkeypatch, Fold(initial_state=list, evolve=lambda types, event: [*types, event.type]))


def test_primitive_states_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    check_cached_bytes(monkeypatch, Fold(initial_state="", evolve=lambda _, event: event.data))


@pytest.mark.xfail(strict=True, raises=LimitExceededError)
def test_known_bug_cloned_states_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    check_cached_bytes(
        monkeypatch, Fold(initial_state=list, evolve=lambda notes, event: [*notes, event.data], clone=list)
    )
