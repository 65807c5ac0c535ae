"""check_decider needs no node."""

import itertools
from collections.abc import Sequence
from typing import Any

import pytest

from tagstore import Decider, Decision, Event, Fold, SequencedEvent, Total
from tagstore.testing import check_decider


def add_seat(state: dict[str, list[str]], event: SequencedEvent) -> dict[str, list[str]]:
    state["seats"].append(event.data)
    return state


def take_seat(seat: str, states: Sequence[Any]) -> Decision[list[str]]:
    """Changes its state."""
    seats = states[0]["seats"]
    seats.append(seat)
    return Decision(seats, [] if states[1].count_exceeds(2) else [Event("Taken", ["show"], seat)])


def define_decider(rule: Any = take_seat, **options: Any) -> Decider[str, list[str]]:
    fold = Fold(types=["Taken"], **{"initial_state": lambda: {"seats": []}, "evolve": add_seat, **options})
    return Decider("seat", lambda _seat: [fold.select("show"), Total("Taken").select("show")], rule)


@pytest.mark.parametrize("options", [{}, {"clone": lambda state: {"seats": list(state["seats"])}}])
def test_pure_rule_passes_and_sees_the_matching_events(options: dict[str, Any]) -> None:
    results = []

    def record_result(seat: str, states: Sequence[Any]) -> Decision[list[str]]:
        decision = take_seat(seat, states)
        results.append("".join(decision.result))
        return decision

    events = [Event("Taken", ["show"], "a"), Event("Taken", ["other"], "x"), Event("Priced", ["show"], "y")]
    check_decider(define_decider(record_result, **options), ["b", "c", "d", "e"], events)
    assert results == ["ab", "abc", "abcd", "abce"] * 2


@pytest.mark.parametrize(
    "options",
    [
        {"clone": dict},
        {"trusts_decide": True},
        {"initial_state": lambda shared=[]: {"seats": shared}},
        {"rule": lambda _seat, _states, numbers=itertools.count(): Decision(next(numbers))},  # noqa: B008
    ],
    ids=["shallow clone", "false trusts_decide", "shared initial state", "not deterministic"],
)
def test_impure_rule_is_reported(options: dict[str, Any]) -> None:
    with pytest.raises(AssertionError, match="decider 'seat' is impure"):
        check_decider(define_decider(**options), ["a", "b"])


def test_fold_gets_tags_as_from_a_read() -> None:
    tags: Fold[str] = Fold(initial_state="", evolve=lambda _, event: ",".join(event.tags))
    seen: list[str] = []

    def record_tags(_: int, states: Sequence[Any]) -> Decision[None]:
        seen.append(states[0])
        return Decision(None)

    decider: Decider[int, None] = Decider("tags", lambda _: [tags.select("a")], record_tags)
    check_decider(decider, [1], [Event("Tagged", ["\U0001f600", "b", "\uff21", "a", "b"])])
    assert set(seen) == {"a,b,\uff21,\U0001f600"}
