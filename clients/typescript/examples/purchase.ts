// A ticket purchase with named seats, a limit per customer, a promo code and a price that changes during the sale.
// Start a cluster with `tagstore dev`, and compile this file in a project that has the package.

import { Client } from "@wildgate/tagstore";

type ShopEvent =
  | { type: "ShowConfigured"; tags: string[]; data: { capacity: number; price: number } }
  | { type: "OrderPlaced"; tags: string[]; data: { price: number } }
  | { type: "TicketsPurchased"; tags: string[] }
  | { type: "TicketsRefunded"; tags: string[]; quantity: -1 };

interface Refund {
  show: string;
  customer: string;
  seats: string[];
}

interface Purchase extends Refund {
  promo: string;
}

const MAX_CUSTOMER_TICKETS = 6;
const MAX_PROMO_USES = 1000;
const NO_SETTINGS = { capacity: 0, price: 0 };

const store = new Client<ShopEvent>({ endpoints: ["http://127.0.0.1:7400"] });

const settings = store.defineFold({
  types: ["ShowConfigured"],
  initialState: () => NO_SETTINGS,
  evolve: (_settings, { data, erased }) => (erased ? NO_SETTINGS : data),
  clone: (settings) => ({ ...settings }),
});
// Each seat has its own event, because every tag of an event receives its whole quantity.
const tickets = store.defineTotal({ types: ["TicketsPurchased", "TicketsRefunded"] });
const orders = store.defineTotal({ types: ["OrderPlaced"] });

const purchase = store.defineDecider({
  name: "purchase",
  query: ({ show, customer, promo, seats }: Purchase) => [
    settings.select(show),
    tickets.select(show),
    tickets.select(show, customer),
    orders.select(promo),
    ...seats.map((seat) => tickets.select(show, seat)),
  ],
  decide({ show, customer, promo, seats }, [{ capacity, price }, sold, owned, promoUses, ...seatSales]) {
    const quantity = new Set(seats).size;
    if (quantity === 0) return { result: "no seats" };
    if (sold.exceeds(capacity - quantity)) return { result: "sold out" };
    if (owned.exceeds(MAX_CUSTOMER_TICKETS - quantity)) return { result: "too many tickets" };
    if (seatSales.some((sales) => sales.exceeds(0))) return { result: "seat taken" };
    const hasDiscount = promoUses.countIsBelow(MAX_PROMO_USES);
    const data = { price: quantity * (hasDiscount ? price / 2 : price) };
    const events: ShopEvent[] = [
      { type: "OrderPlaced", tags: [show, customer, ...(hasDiscount ? [promo] : [])], data },
    ];
    for (const seat of new Set(seats)) events.push({ type: "TicketsPurchased", tags: [show, customer, seat] });
    return { events, result: `bought for ${data.price}` };
  },
});

const refund = store.defineDecider({
  name: "refund",
  query: ({ show, customer, seats }: Refund) => seats.map((seat) => tickets.select(show, customer, seat)),
  decide({ show, customer, seats }, ownedSeats) {
    if (seats.length === 0 || !ownedSeats.every((owned) => owned.exceeds(0))) return { result: "seat not owned" };
    const events: ShopEvent[] = [];
    for (const seat of new Set(seats))
      events.push({ type: "TicketsRefunded", tags: [show, customer, seat], quantity: -1 });
    return { events, result: "refunded" };
  },
});

const show = "show:matinee";

async function buyTickets(order: string, customer: string, ...seats: string[]): Promise<void> {
  const command = { show, customer, promo: "promo:early", seats };
  const { result, commit } = await store.decide(purchase, command, { idempotencyKey: order });
  if (!commit) return console.log(`${order}: ${result}`);
  // The count before the commit is a gapless number, for which no buyer has waited.
  const items = [{ types: ["OrderPlaced"], tags: [show] }];
  const { totals } = await store.count({ items, before: commit.firstPosition, clusterId: store.clusterId });
  console.log(`${order}: ${result}, invoice ${totals[0]!.count + 1}`);
}

await store.append({ events: [{ type: "ShowConfigured", tags: [show], data: { capacity: 3, price: 40 } }] });
await buyTickets("order-1", "customer:1", "seat:A1", "seat:A2");
await buyTickets("order-2", "customer:2", "seat:A2");
await buyTickets("order-3", "customer:2", "seat:B1", "seat:B2");
await store.decide(refund, { show, customer: "customer:1", seats: ["seat:A2"] }, { idempotencyKey: "refund-1" });
await store.append({ events: [{ type: "ShowConfigured", tags: [show], data: { capacity: 3, price: 60 } }] });
await buyTickets("order-4", "customer:2", "seat:A2");
await buyTickets("order-1", "customer:1", "seat:A1", "seat:A2");
