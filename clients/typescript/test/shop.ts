// The application of the worker tests and of the benchmark.

import type { Client, RegisterOptions } from "@wildgate/tagstore";

export type Purchased = {
  type: "TicketsPurchased";
  tags: string[];
  quantity: number;
  data: { order: string; seatsBefore?: number; details: string };
};

export interface Purchase {
  order: string;
  show: string;
  customer: string;
  quantity: number;
  capacity: number;
  details: string;
}

export const MAX_CUSTOMER_TICKETS = 6;

export function buildEvent({ order, show, customer, quantity, details }: Purchase, seatsBefore?: number): Purchased {
  return { type: "TicketsPurchased", tags: [show, customer], quantity, data: { order, seatsBefore, details } };
}

/** The same rules with compared totals. */
export function definePurchase(client: Client<Purchased>) {
  const tickets = client.defineTotal({ types: ["TicketsPurchased"] });
  return client.defineDecider({
    name: "purchase",
    query: ({ show, customer }: Purchase) => [tickets.select(show), tickets.select(show, customer)],
    decide(purchase, [sold, owned]) {
      if (sold.exceeds(purchase.capacity - purchase.quantity)) return { result: "sold out" };
      if (owned.exceeds(MAX_CUSTOMER_TICKETS - purchase.quantity)) return { result: "too many tickets" };
      return { events: [buildEvent(purchase)], result: "bought" };
    },
  });
}

/**
 * Each event and result records the state that its decision saw, so that the log can confirm it.
 * With `seatCount`, the show's state also has the latest order of each seat, and purchases take the seats in turn.
 */
export function registerShop(
  client: Client<Purchased>,
  name = "purchase",
  seatCount = 0,
  options: RegisterOptions = { trustsPeers: true },
  hasClone = true,
) {
  const tickets = client.defineFold({
    types: ["TicketsPurchased"],
    initialState: 0,
    evolve: (total, event) => total + event.quantity,
  });
  const seatMap = client.defineFold({
    types: ["TicketsPurchased"],
    initialState: () => ({ total: 0, orders: new Map(Array.from({ length: seatCount }, (_, seat) => [seat, ""])) }),
    clone: hasClone ? ({ total, orders }) => ({ total, orders: new Map(orders) }) : undefined,
    evolve(state, { quantity, data }) {
      for (let count = 0; count < quantity; count++) state.orders.set(state.total++ % seatCount, data.order);
      return state;
    },
  });
  return client.register(
    client.defineDecider({
      name,
      folds: { tickets, seatMap },
      query: ({ show, customer }: Purchase) => [
        (seatCount > 0 ? seatMap : tickets).select(show),
        tickets.select(show, customer),
      ],
      decide: (purchase, [seats, customerTickets]) => {
        const seatsBefore = typeof seats === "number" ? seats : seats.total;
        const result = { seatsBefore, customerTickets };
        if (seatsBefore + purchase.quantity > purchase.capacity) return { result };
        if (customerTickets + purchase.quantity > MAX_CUSTOMER_TICKETS) return { result };
        return { events: [buildEvent(purchase, seatsBefore)], result };
      },
    }),
    options,
  );
}
