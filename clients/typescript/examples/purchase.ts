// A ticket purchase with named seats, a limit per customer, a promo code and a price that changes during the sale.
// Start a cluster with `tagstore dev`, and compile this file in a project that has the package.

import { Client } from "@wildgate/tagstore";

type ShopEvent =
  | { type: "ShowConfigured"; tags: string[]; data: { capacity: number; price: number } }
  | { type: "TicketsPurchased"; tags: string[]; quantity: number; data: { price: number } }
  | { type: "TicketsRefunded"; tags: string[]; quantity: number };

interface Purchase {
  show: string;
  customer: string;
  promo: string;
  seats: string[];
}

const MAX_CUSTOMER_TICKETS = 6;
const MAX_PROMO_USES = 1000;

const store = new Client<ShopEvent>({ endpoints: ["http://127.0.0.1:7400"] });

const settings = store.defineFold({
  types: ["ShowConfigured"],
  initialState: () => ({ capacity: 0, price: 0 }),
  evolve: (_settings, { data }) => data,
  clone: (settings) => ({ ...settings }),
});
const tickets = store.defineTotal({ types: ["TicketsPurchased", "TicketsRefunded"] });
const purchases = store.defineTotal({ types: ["TicketsPurchased"] });

const purchase = store.defineDecider({
  name: "purchase",
  query: ({ show, customer, promo, seats }: Purchase) => [
    settings.select(show),
    tickets.select(show),
    tickets.select(show, customer),
    purchases.select(promo),
    ...seats.map((seat) => tickets.select(show, seat)),
  ],
  decide({ show, customer, promo, seats }, [{ capacity, price }, sold, owned, promoUses, ...seatSales]) {
    const quantity = new Set(seats).size;
    if (sold.exceeds(capacity - quantity)) return { result: "sold out" };
    if (owned.exceeds(MAX_CUSTOMER_TICKETS - quantity)) return { result: "too many tickets" };
    if (seatSales.some((sales) => sales.exceeds(0))) return { result: "seat taken" };
    const hasDiscount = promoUses.countIsBelow(MAX_PROMO_USES);
    const data = { price: quantity * (hasDiscount ? price / 2 : price) };
    const tags = [show, customer, ...seats, ...(hasDiscount ? [promo] : [])];
    return { events: [{ type: "TicketsPurchased", tags, quantity, data }], result: `bought for ${data.price}` };
  },
});

const show = "show:1";

async function buyTickets(order: string, customer: string, ...seats: string[]): Promise<void> {
  const command = { show, customer, promo: "promo:early", seats };
  const { result, commit } = await store.decide(purchase, command, { idempotencyKey: order });
  if (!commit) return console.log(`${order}: ${result}`);
  // The count before the commit is a gapless number, for which no buyer has waited.
  const items = [{ types: ["TicketsPurchased"], tags: [show] }];
  const { totals } = await store.count({ items, before: commit.firstPosition, clusterId: store.clusterId });
  console.log(`${order}: ${result}, invoice ${totals[0]!.count + 1}`);
}

await store.append({ events: [{ type: "ShowConfigured", tags: [show], data: { capacity: 3, price: 40 } }] });
await buyTickets("order-1", "customer:1", "seat:A1", "seat:A2");
await buyTickets("order-2", "customer:2", "seat:A2");
await buyTickets("order-3", "customer:2", "seat:B1", "seat:B2");
await store.append({
  events: [
    { type: "TicketsRefunded", tags: [show, "customer:1", "seat:A1", "seat:A2"], quantity: -2 },
    { type: "ShowConfigured", tags: [show], data: { capacity: 3, price: 60 } },
  ],
});
await buyTickets("order-4", "customer:2", "seat:A2");
await buyTickets("order-1", "customer:1", "seat:A1", "seat:A2");
