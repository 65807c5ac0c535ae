import assert from "node:assert/strict";
import type { Client } from "@wildgate/tagstore";
import { MAX_CUSTOMER_TICKETS, type Purchase, type Purchased } from "./shop.js";

const PAGE_SIZE = 100_000;

/** What a buyer was told. A refusal by a limit has neither `position` nor `decidedAt`. */
export interface Answer extends Pick<Purchase, "order" | "customer" | "quantity"> {
  position?: number;
  decidedAt?: number;
  /** The result of the rule that compares totals. */
  verdict?: string;
  result?: { seatsBefore: number; customerTickets: number };
}

/** Checks the log of `show` against the rules and against all `answers`, and returns the number of sold seats. */
export async function auditShow(client: Client<Purchased>, show: string, capacity: number, answers: Answer[]) {
  const purchases = new Map(answers.filter(({ position }) => position).map((answer) => [answer.position, answer]));
  const refusals = answers.filter(({ position }) => !position);
  assert.equal(purchases.size + refusals.length, answers.length, "two purchases have one position");
  refusals.sort((a, b) => (b.decidedAt ?? Infinity) - (a.decidedAt ?? Infinity));
  const ticketCounts = new Map<string, number>();
  let seatsBefore = 0;
  const checkAnswer = ({ order, customer, quantity, position, verdict, result }: Answer) => {
    const customerTickets = ticketCounts.get(customer) ?? 0;
    const isAllowed = seatsBefore + quantity <= capacity && customerTickets + quantity <= MAX_CUSTOMER_TICKETS;
    assert.equal(position !== undefined, isAllowed, `the verdict of ${order}`);
    const refusal = seatsBefore + quantity > capacity ? "sold out" : "too many tickets";
    if (verdict) assert.equal(verdict, isAllowed ? "bought" : refusal, `the result of ${order}`);
    if (result) assert.deepEqual(result, { seatsBefore, customerTickets }, `the state that ${order} saw`);
  };
  for (let after = 0, hasMore = true; hasMore;) {
    const page = await client.read({ query: { items: [{ tags: [show] }] }, after, limit: PAGE_SIZE });
    [after, hasMore] = [page.position, page.events.length === PAGE_SIZE];
    for (const { position, data, quantity = 1, tags } of page.events) {
      while ((refusals.at(-1)?.decidedAt ?? Infinity) < position) checkAnswer(refusals.pop()!);
      const answer = purchases.get(position);
      assert.ok(answer && purchases.delete(position), `no buyer was told of ${data.order} at position ${position}`);
      assert.ok(answer.order === data.order && answer.quantity === quantity && tags.includes(answer.customer));
      assert.equal(data.seatsBefore, answer.result?.seatsBefore);
      checkAnswer(answer);
      seatsBefore += quantity;
      ticketCounts.set(answer.customer, (ticketCounts.get(answer.customer) ?? 0) + quantity);
    }
  }
  refusals.forEach(checkAnswer);
  assert.equal(purchases.size, 0, "confirmed purchases are missing from the log");
  return seatsBefore;
}
