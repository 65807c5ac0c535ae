"""A ticket purchase with named seats, a limit per customer, a promo code and a price that changes during the sale.

Start a cluster with `tagstore dev`, and run this file. TAGSTORE_URL names another HTTP endpoint.
"""

import os
from collections.abc import Sequence
from typing import Any, TypedDict

from tagstore import Client, Decider, Decision, Event, Fold, FoldItem, QueryItem, Total, TotalItem

MAX_CUSTOMER_TICKETS = 6
MAX_PROMO_USES = 1000
SHOW = "show:matinee"
NO_SETTINGS = {"capacity": 0, "price": 0}


class Refund(TypedDict):
    show: str
    customer: str
    seats: list[str]


class Purchase(Refund):
    promo: str


settings = Fold[dict[str, int]](
    types=["ShowConfigured"],
    initial_state=lambda: NO_SETTINGS,
    evolve=lambda _settings, event: NO_SETTINGS if event.erased else event.data,
    clone=dict,
)
# Each seat has its own event, because every tag of an event receives its whole quantity.
tickets = Total("TicketsPurchased", "TicketsRefunded")
orders = Total("OrderPlaced")


def select_items(command: Purchase) -> list[TotalItem | FoldItem]:
    show = command["show"]
    return [
        settings.select(show),
        tickets.select(show),
        tickets.select(show, command["customer"]),
        orders.select(command["promo"]),
        *(tickets.select(show, seat) for seat in command["seats"]),
    ]


def decide_purchase(command: Purchase, states: Sequence[Any]) -> Decision[str]:
    show_settings, sold, owned, promo_uses, *seat_sales = states
    seats = sorted(set(command["seats"]))
    if not seats:
        return Decision("no seats")
    if sold.exceeds(show_settings["capacity"] - len(seats)):
        return Decision("sold out")
    if owned.exceeds(MAX_CUSTOMER_TICKETS - len(seats)):
        return Decision("too many tickets")
    if any(sales.exceeds(0) for sales in seat_sales):
        return Decision("seat taken")
    price = len(seats) * show_settings["price"]
    tags = [command["show"], command["customer"]]
    sales = [Event("TicketsPurchased", [*tags, seat]) for seat in seats]
    if promo_uses.count_is_below(MAX_PROMO_USES):
        price //= 2
        tags.append(command["promo"])
    return Decision(f"bought for {price}", [Event("OrderPlaced", tags, {"price": price}), *sales])


def select_owned_seats(command: Refund) -> list[TotalItem]:
    return [tickets.select(command["show"], command["customer"], seat) for seat in command["seats"]]


def decide_refund(command: Refund, owned_seats: Sequence[Any]) -> Decision[str]:
    if not owned_seats or not all(owned.exceeds(0) for owned in owned_seats):
        return Decision("seat not owned")
    tags, seats = [command["show"], command["customer"]], sorted(set(command["seats"]))
    return Decision("refunded", [Event("TicketsRefunded", [*tags, seat], quantity=-1) for seat in seats])


purchase = Decider("purchase", select_items, decide_purchase)
refund = Decider("refund", select_owned_seats, decide_refund)


def buy_tickets(store: Client, order: str, customer: str, *seats: str) -> None:
    command = Purchase(show=SHOW, customer=customer, promo="promo:early", seats=list(seats))
    outcome = store.decide(purchase, command, idempotency_key=order)
    if not outcome.commit:
        print(f"{order}: {outcome.result}")
        return
    # The count before the commit is a gapless number, for which no buyer has waited.
    items = [QueryItem(["OrderPlaced"], [SHOW])]
    earlier = store.count(items, before=outcome.commit.first_position, cluster_id=outcome.commit.cluster_id)
    print(f"{order}: {outcome.result}, invoice {earlier.totals[0].count + 1}")


def refund_tickets(store: Client, request_id: str, customer: str, *seats: str) -> str:
    command = Refund(show=SHOW, customer=customer, seats=list(seats))
    return store.decide(refund, command, idempotency_key=request_id).result


def main() -> None:
    with Client([os.environ.get("TAGSTORE_URL", "http://127.0.0.1:7400")]) as store:
        store.append([Event("ShowConfigured", [SHOW], {"capacity": 3, "price": 40})])
        buy_tickets(store, "order-1", "customer:1", "seat:A1", "seat:A2")
        buy_tickets(store, "order-2", "customer:2", "seat:A2")
        buy_tickets(store, "order-3", "customer:2", "seat:B1", "seat:B2")
        refund_tickets(store, "refund-1", "customer:1", "seat:A2")
        store.append([Event("ShowConfigured", [SHOW], {"capacity": 3, "price": 60})])
        buy_tickets(store, "order-4", "customer:2", "seat:A2")
        buy_tickets(store, "order-1", "customer:1", "seat:A1", "seat:A2")


if __name__ == "__main__":
    main()
