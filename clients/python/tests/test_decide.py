"""Decisions against a node."""

import asyncio
import itertools
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from conftest import LONG_TIMEOUTS
from proxy import run_proxy

from tagstore import (
    AsyncClient,
    Client,
    Decider,
    Decision,
    Event,
    Fold,
    QueryItem,
    SequencedEvent,
    TagstoreError,
    Total,
)

CAPACITY = 40
tickets = Total("Sold")


def decide_sale(command: dict[str, Any], states: Sequence[Any]) -> Decision[str]:
    if states[0].exceeds(CAPACITY - command["quantity"]):
        return Decision("sold out")
    return Decision("sold", [Event("Sold", [command["show"]], quantity=command["quantity"])])


sale = Decider("sale", lambda command: [tickets.select(command["show"])], decide_sale)


def test_each_answer_equals_the_rule_on_the_log(store: Client, url: str, tag: str) -> None:
    # Every tenth command is a refund.
    commands = [{"show": tag, "quantity": 1 + index % 3 if index % 10 else -2} for index in range(120)]
    with Client([url], **LONG_TIMEOUTS) as other, ThreadPoolExecutor(24) as threads:
        outcomes = list(threads.map(lambda index: [store, other][index % 2].decide(sale, commands[index]), range(120)))
    events = store.read([QueryItem(tags=[tag])]).events
    for command, outcome in zip(commands, outcomes, strict=True):
        total = sum(event.quantity for event in events if event.position <= outcome.decided_at)
        assert outcome.result == ("sold out" if total + command["quantity"] > CAPACITY else "sold")
    assert sorted(o.commit.first_position for o in outcomes if o.result == "sold") == [e.position for e in events]
    assert len(events) < len(commands)


def test_new_client_needs_one_request_and_survives_a_lost_response(store: Client, url: str, tag: str) -> None:
    async def buy_twice() -> None:
        async with run_proxy(url) as proxy, AsyncClient([proxy.url], **LONG_TIMEOUTS) as client:
            await client.decide(sale, {"show": tag, "quantity": 1}, idempotency_key=tag)
            assert [[list(call) for call in batch] for batch in proxy.batches] == [[["append"]]]
            proxy.lost_response_count = 1
            outcome = await client.decide(sale, {"show": tag, "quantity": CAPACITY - 1})
            assert (outcome.result, outcome.commit.duplicate) == ("sold", True)

    asyncio.run(buy_twice())
    assert store.count([QueryItem(tags=[tag])]).totals[0].quantity == CAPACITY


def test_repeated_key_gets_the_stored_result(store: Client, tag: str) -> None:
    first = store.decide(sale, {"show": tag, "quantity": CAPACITY}, idempotency_key=tag)
    assert store.decide(sale, {"show": tag, "quantity": 1}).result == "sold out"
    for command in ({"quantity": CAPACITY, "show": tag}, {"quantity": CAPACITY, "show": tag, "newField": 1}):
        repeated = store.decide(sale, command, idempotency_key=tag)
        assert (repeated.result, repeated.decided_at, repeated.commit.duplicate) == ("sold", first.decided_at, True)
    with pytest.raises(TagstoreError, match=r"^idempotency_key_reused"):
        store.decide(sale, {"show": tag, "quantity": 1}, idempotency_key=tag)


def add_number(numbers: list[int] | None, event: SequencedEvent) -> list[int]:
    """Changes both of its arguments."""
    numbers = [] if numbers is None else numbers
    numbers.append(event.data.pop("number"))
    return numbers


@pytest.mark.parametrize(
    "options",
    [
        {"initial_state": list},
        {"initial_state": None},
        {"initial_state": list, "clone": list},
        {"initial_state": list, "trusts_decide": True},
    ],
)
def test_fold_gives_gapless_numbers(url: str, tag: str, options: dict[str, Any]) -> None:
    fold = Fold(types=["Numbered"], evolve=add_number, **options)

    def take_number(command: list[str], states: Sequence[Any]) -> Decision[list[int]]:
        numbers = states[0] or []
        decision = Decision(list(numbers), [Event("Numbered", [command.pop()], {"number": len(numbers)})])
        if not fold.trusts_decide:
            numbers.append(-1)
        return decision

    decider = Decider("number", lambda command: [fold.select(command.pop())], take_number)

    async def take_numbers() -> list[list[int]]:
        async with AsyncClient([url], **LONG_TIMEOUTS) as first, AsyncClient([url], **LONG_TIMEOUTS) as second:
            # 40 unordered calls would exceed the 32 executions of one.
            outcomes = await asyncio.gather(*(first.decide(decider, [tag]) for _ in range(40)))
            outcomes += await asyncio.gather(*(client.decide(decider, [tag]) for client in [first, second] * 3))
            return sorted(outcome.result for outcome in outcomes)

    assert asyncio.run(take_numbers()) == [list(range(count)) for count in range(46)]


def test_refusal_on_an_old_state_is_no_answer(store: Client, tag: str) -> None:
    fold = Fold(initial_state=0, evolve=lambda count, _event: count + 1)
    decider = Decider("count", lambda _command: [fold.select(tag)], lambda _command, states: Decision(states[0]))
    for expected in range(3):
        assert store.decide(decider, None).result == expected
        store.append([Event("A", [tag])])


def test_failed_evolve_leaves_no_partial_state(store: Client, tag: str) -> None:
    failures = [ZeroDivisionError()]

    def add_position(positions: list[int], event: SequencedEvent) -> list[int]:
        positions.append(event.position)
        if len(positions) == 2 and failures:
            raise failures.pop()
        return positions

    fold = Fold(initial_state=list, evolve=add_position, clone=list)
    decider = Decider("list", lambda _command: [fold.select(tag)], lambda _command, states: Decision(states[0]))
    commit = store.append([Event("A", [tag])] * 2)
    with pytest.raises(TagstoreError, match=r"^decider_failed.*ZeroDivisionError"):
        store.decide(decider, None)
    assert store.decide(decider, None).result == [commit.first_position, commit.last_position]


@pytest.mark.parametrize(
    ("rule", "message"),
    [
        (lambda _total, _events: 1 / 0, "ZeroDivisionError"),
        (lambda total, _events: list(iter(lambda: total.exceeds(0), True)), "more than 1000000 times"),
        (lambda total, _events: total == 0, "a total has no value"),
        (lambda total, _events: total.exceeds(1.5), "expected an int"),
        (lambda _total, events: events, "expected a Decision"),
        (lambda _total, events: Decision((1, 2), events), "the type tuple"),
        (lambda total, events: Decision(total.exceeds(0), events * 2), "exceeds 64 bits"),
    ],
)
def test_faulty_rule_writes_nothing(store: Client, tag: str, rule: Any, message: str) -> None:
    events = [Event("Sold", [tag], quantity=2**62)]
    decider = Decider("faulty", lambda _command: [tickets.select(tag)], lambda _command, states: rule(*states, events))
    with pytest.raises(TagstoreError, match=f"^decider_failed.*{message}"):
        store.decide(decider, None)
    assert store.read([QueryItem(tags=[tag])]).events == []


def test_rule_that_meets_ever_new_totals_is_overloaded(store: Client, url: str, tag: str) -> None:
    with Client([url], **LONG_TIMEOUTS) as other:

        def read_exact_count(_command: None, states: Sequence[Any]) -> Decision[int]:
            count = next(bound for bound in itertools.count() if not states[0].count_exceeds(bound))
            other.append([Event("Sold", [tag])])
            return Decision(count, [Event("Counted", [tag])])

        with pytest.raises(TagstoreError, match=r"^overloaded.*has run 32 times"):
            store.decide(Decider("exact", lambda _command: [tickets.select(tag)], read_exact_count), None)
    assert store.read([QueryItem(["Counted"], [tag])]).events == []


def test_copies_of_a_command_and_a_result_share_no_list(store: Client) -> None:
    def change_first_list(command: list[list[int]], _states: Sequence[Any]) -> Decision[list[list[int]]]:
        command[0].append(1)
        return Decision([command[1]] * 2)

    shared: list[int] = []
    first, second = store.decide(Decider("lists", lambda _command: [], change_first_list), [shared, shared]).result
    assert first == second == shared == []
    assert first is not second


def test_values_that_cannot_be_copied_are_refused(store: Client) -> None:
    with pytest.raises(TypeError, match="expected a function"):
        Fold(initial_state=[], evolve=add_number)
    for command in ({1: 2}, (1,), float("inf"), "\ud800"):
        with pytest.raises(TagstoreError, match=r"^invalid_argument: the command"):
            store.decide(sale, command)


def test_burst_beyond_the_running_commands_is_answered(url: str, tag: str) -> None:
    async def buy_concurrently() -> list[str]:
        async with AsyncClient([url], **LONG_TIMEOUTS) as client:
            calls = (client.decide(sale, {"show": tag, "quantity": 1}) for _ in range(2500))
            return [outcome.result for outcome in await asyncio.gather(*calls)]

    assert sorted(asyncio.run(buy_concurrently())) == ["sold"] * CAPACITY + ["sold out"] * (2500 - CAPACITY)


def test_call_that_waits_for_the_event_loop_is_fenced(
    store: Client, url: str, tag: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    is_blocking, is_queued, may_continue = threading.Event(), threading.Event(), threading.Event()

    def block_event_loop(_command: None) -> list[Any]:
        is_blocking.set()
        may_continue.wait()
        return []

    def queue_call(*arguments: Any, original: Any = asyncio.BaseEventLoop.call_soon_threadsafe) -> Any:
        handle = original(*arguments)
        is_queued.set()
        return handle

    with ThreadPoolExecutor() as threads, Client([url], **LONG_TIMEOUTS) as other:
        threads.submit(store.decide, Decider("block", block_event_loop, lambda _command, _states: Decision(0)), None)
        is_blocking.wait()
        monkeypatch.setattr(asyncio.BaseEventLoop, "call_soon_threadsafe", queue_call)
        try:
            waiting = threads.submit(store.decide, sale, {"show": tag, "quantity": 1}, idempotency_key=tag)
            is_queued.wait()
            other.check(idempotency_key=tag)
        finally:
            may_continue.set()
        with pytest.raises(TagstoreError, match=r"^fenced"):
            waiting.result()
