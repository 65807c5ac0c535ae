// Sells one seat with the plain loop, and reads the sales with a subscription.

import { Client } from "@wildgate/tagstore";

type SeatEvent =
  { type: "Sold"; tags: string[]; data: { buyer: string } } | { type: "Refunded"; tags: string[]; quantity: -1 };

const store = new Client<SeatEvent>({ endpoints: ["http://127.0.0.1:7400"] });
// An item without types also matches a price change, and a limit would count it as one seat.
const types: SeatEvent["type"][] = ["Sold", "Refunded"];

const outcome = await store.decide({
  query: { items: [{ types, tags: ["show:1", "seat:A1"] }] },
  initialState: () => ({ isSold: false }),
  evolve: (_state, event) => ({ isSold: event.type === "Sold" }),
  decide: ({ isSold }) => {
    if (isSold) return { result: "already sold" };
    return {
      events: [{ type: "Sold", tags: ["show:1", "seat:A1"], data: { buyer: "ada" } }],
      limits: [{ item: { types, tags: ["show:1"] }, maxQuantity: 500 }],
      result: "sold",
    };
  },
});
console.log(outcome.result, outcome.commit?.lastPosition);

for await (const update of store.subscribe({ query: { items: [{ types, tags: ["show:1"] }] } })) {
  for (const event of update.events) if (event.type === "Sold" && !event.erased) console.log(event.data.buyer);
  if (update.caughtUp) break;
}
