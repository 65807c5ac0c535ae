"""Sells one show from several processes at Poisson arrivals, and compares every answer with the rule on the log.

Latency counts from each buyer's scheduled arrival.

    python clients/python/benchmarks/hot_show.py URL... --rate 10500 --seconds 5
"""

import argparse
import asyncio
import os
import random
import time
import uuid
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from queue import SimpleQueue
from typing import Any, NamedTuple

from tagstore import AsyncClient, Client, Decider, Decision, Event, Outcome, QueryItem, Total

MAX_CUSTOMER_TICKETS = 6
CUSTOMER_COUNT = 2_000_000
REPEAT_PROBABILITY = 0.05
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


def generate_arrivals(options: argparse.Namespace) -> Iterator[tuple[float, dict[str, Any]]]:
    """Yields the Poisson arrivals of one process. Each command has about 200 bytes."""
    arrival_time, customer = options.start_time, ""
    while (arrival_time := arrival_time + random.expovariate(options.rate / options.processes)) < options.end_time:
        if not customer or random.random() >= REPEAT_PROBABILITY:
            customer = f"customer:{random.randrange(CUSTOMER_COUNT)}"
        order = {"order": random.randbytes(16).hex(), "details": random.randbytes(32).hex(), "customer": customer}
        yield arrival_time, order | {"show": options.show, "capacity": options.seats, "quantity": random.randint(1, 4)}


def build_answer(arrival_time: float, command: dict[str, Any], outcome: Outcome[str]) -> Answer:
    latency = time.time() - arrival_time
    return Answer(command["customer"], command["quantity"], outcome.result, outcome.decided_at, latency)


async def run_tasks(options: argparse.Namespace, endpoints: list[str]) -> list[Answer]:
    answers: list[Answer] = []

    async def buy_tickets(arrival_time: float, command: dict[str, Any]) -> None:
        async with AsyncClient(endpoints) if options.new_clients else nullcontext(shared_store) as store:
            outcome = await store.decide(purchase, command, idempotency_key=command["order"])
            answers.append(build_answer(arrival_time, command, outcome))

    async with AsyncClient(endpoints) as shared_store, asyncio.TaskGroup() as tasks:
        for arrival_time, command in generate_arrivals(options):
            if (delay := arrival_time - time.time()) > 0:
                await asyncio.sleep(delay)
            tasks.create_task(buy_tickets(arrival_time, command))
    return answers


def run_threads(options: argparse.Namespace, endpoints: list[str]) -> list[Answer]:
    arrivals: SimpleQueue[tuple[float, dict[str, Any]] | None] = SimpleQueue()

    def serve_buyers() -> list[Answer]:
        answers = []
        for arrival_time, command in iter(arrivals.get, None):
            with Client(endpoints) if options.new_clients else nullcontext(shared_store) as store:
                outcome = store.decide(purchase, command, idempotency_key=command["order"])
                answers.append(build_answer(arrival_time, command, outcome))
        return answers

    with Client(endpoints) as shared_store, ThreadPoolExecutor(options.threads) as pool:
        threads = [pool.submit(serve_buyers) for _ in range(options.threads)]
        for arrival in generate_arrivals(options):
            if (delay := arrival[0] - time.time()) > 0:
                time.sleep(delay)
            arrivals.put(arrival)
        for _ in threads:
            arrivals.put(None)
        return [answer for thread in threads for answer in thread.result()]


def run_process(options: argparse.Namespace, process_index: int) -> tuple[list[Answer], float, float]:
    """Returns the answers, the CPU time and the end time. Each process starts at another gateway."""
    first = process_index % len(options.endpoints)
    endpoints = options.endpoints[first:] + options.endpoints[:first]
    start_cpu_time = time.process_time()
    answers = run_threads(options, endpoints) if options.threads else asyncio.run(run_tasks(options, endpoints))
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
        if totals[options.show] + answer.quantity > options.seats:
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
    parser.add_argument("--seats", type=int, default=10**9)
    parser.add_argument("--threads", type=int, default=0, help="per process, on a Client; 0 uses an AsyncClient")
    parser.add_argument("--new-clients", action="store_true", help="create a client for each purchase")
    options = parser.parse_args()
    options.show, options.start_time = f"show:{uuid.uuid4().hex[:8]}", time.time() + 1
    options.end_time = options.start_time + options.seconds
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
