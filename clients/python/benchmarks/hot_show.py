"""Sells one show from several processes at a fixed arrival rate, and compares every answer with the rule on the log.

The show sells out after nine tenths of the buyers. Latency counts from each buyer's scheduled arrival.
"""

import argparse
import asyncio
import os
import time
import uuid
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any, NamedTuple

from tagstore import AsyncClient, Client, Decider, Decision, Event, QueryItem, Total

MAX_CUSTOMER_TICKETS = 6
tickets = Total("TicketsPurchased", "TicketsRefunded")


class Answer(NamedTuple):
    customer: str
    quantity: int
    result: str
    decided_at: int
    latency: float


def decide_purchase(command: dict[str, Any], states: Sequence[Any]) -> Decision[str]:
    quantity = command["quantity"]
    if states[0].exceeds(command["capacity"] - quantity):
        return Decision("sold out")
    if states[1].exceeds(MAX_CUSTOMER_TICKETS - quantity):
        return Decision("too many tickets")
    return Decision("bought", [Event("TicketsPurchased", [command["show"], command["customer"]], command, quantity)])


purchase = Decider(
    "purchase",
    lambda command: [tickets.select(command["show"]), tickets.select(command["show"], command["customer"])],
    decide_purchase,
)


async def run_buyers(options: argparse.Namespace, process_index: int) -> list[Answer]:
    answers: list[Answer] = []

    async def buy_tickets(index: int, arrival_time: float) -> None:
        # One customer buys again and again, and the others once.
        customer, quantity = f"customer:{options.show}:{index if index % 100 else 0}", 1 + index % 3
        command = {"show": options.show, "capacity": options.capacity, "customer": customer, "quantity": quantity}
        outcome = await store.decide(purchase, command, idempotency_key=f"{options.show}:{index}")
        answers.append(Answer(customer, quantity, outcome.result, outcome.decided_at, time.time() - arrival_time))

    async with AsyncClient(options.endpoints) as store, asyncio.TaskGroup() as tasks:
        for index in range(process_index, options.rate * options.seconds, options.processes):
            arrival_time = options.start_time + index / options.rate
            if (delay := arrival_time - time.time()) > 0:
                await asyncio.sleep(delay)
            tasks.create_task(buy_tickets(index, arrival_time))
    return answers


def run_process(options: argparse.Namespace, process_index: int) -> tuple[list[Answer], float, float]:
    """Returns the answers, the CPU time and the end time."""
    start_cpu_time = time.process_time()
    answers = asyncio.run(run_buyers(options, process_index))
    return answers, time.process_time() - start_cpu_time, time.time()


def count_wrong_answers(options: argparse.Namespace, answers: list[Answer]) -> int:
    with Client(options.endpoints) as store:
        events = [event for page in store.read_pages([QueryItem(tags=[options.show])]) for event in page.events]
    logged = Counter((event.position, event.data["customer"], event.quantity) for event in events)
    bought = Counter((a.decided_at + 1, a.customer, a.quantity) for a in answers if a.result == "bought")
    wrong_count = (logged - bought).total() + (bought - logged).total()
    totals: Counter[str] = Counter()
    events.reverse()
    for answer in sorted(answers, key=lambda answer: answer.decided_at):
        while events and events[-1].position <= answer.decided_at:
            event = events.pop()
            totals.update(dict.fromkeys(event.tags, event.quantity))
        if totals[options.show] + answer.quantity > options.capacity:
            expected = "sold out"
        elif totals[answer.customer] + answer.quantity > MAX_CUSTOMER_TICKETS:
            expected = "too many tickets"
        else:
            expected = "bought"
        wrong_count += answer.result != expected
    return wrong_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", nargs="+")
    parser.add_argument("--rate", type=int, default=12_000, help="buyers per second")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()
    options.show, options.capacity = f"show:{uuid.uuid4().hex[:8]}", int(1.8 * options.rate * options.seconds)
    options.start_time = time.time() + 1
    with ProcessPoolExecutor(options.processes) as pool:
        parts, cpu_times, end_times = zip(
            *pool.map(partial(run_process, options), range(options.processes)), strict=True
        )
    answers = [answer for part in parts for answer in part]
    results, duration = Counter(answer.result for answer in answers), max(end_times) - options.start_time
    p99 = sorted(answer.latency for answer in answers)[len(answers) * 99 // 100]
    wrong_count = count_wrong_answers(options, answers)
    print(
        f"{len(answers) / duration:.0f} answers/s, {results['bought'] / duration:.0f} purchases/s, {dict(results)}, "
        f"p99 {p99 * 1e3:.0f} ms, {sum(cpu_times) / len(answers) * 1e6:.0f} µs of client CPU per answer, "
        f"load average {os.getloadavg()[0]:.0f}, {wrong_count} wrong answers"
    )
    raise SystemExit(wrong_count > 0)


if __name__ == "__main__":
    main()
