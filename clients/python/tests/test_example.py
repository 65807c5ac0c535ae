"""The example's deciders agree with a model that has only the owner of each seat."""

import random
import runpy
from pathlib import Path

from tagstore import Client, Event, QueryItem

CAPACITY = 8


def test_example_gives_each_seat_one_owner(store: Client, tag: str) -> None:
    example = runpy.run_path(str(Path(__file__).parents[1] / "examples" / "purchase.py"))
    store.append([Event("ShowConfigured", [tag], {"capacity": CAPACITY, "price": 40})])
    generator, owners, results = random.Random(0), dict[str, str](), set()
    for step in range(400):
        customer = f"{tag}:customer:{generator.randrange(2)}"
        seats = [f"seat:{generator.randrange(12)}" for _ in range(generator.randrange(4))]
        command, count = {"show": tag, "customer": customer, "seats": seats}, len(set(seats))
        if step % 100 == 99:
            store.erase([QueryItem(tags=[customer])], confirm=True)
        elif generator.randrange(2):
            is_allowed = (
                0 < count <= CAPACITY - len(owners)
                and list(owners.values()).count(customer) + count <= 6
                and owners.keys().isdisjoint(seats)
            )
            outcome = store.decide(example["purchase"], {**command, "promo": f"{tag}:promo"})
            assert bool(outcome.commit) == is_allowed, (step, outcome.result)
            owners |= dict.fromkeys(seats if is_allowed else (), customer)
            results.add(outcome.result)
        else:
            is_allowed = count > 0 and all(owners.get(seat) == customer for seat in seats)
            outcome = store.decide(example["refund"], command)
            assert bool(outcome.commit) == is_allowed, (step, outcome.result)
            owners = {seat: owner for seat, owner in owners.items() if not is_allowed or seat not in seats}
            results.add(outcome.result)
    assert {"refunded", "seat taken", "sold out", "bought for 40"} <= results
