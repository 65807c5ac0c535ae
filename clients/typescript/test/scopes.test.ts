// Deciders whose token has a scope.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { TELLER_TOKEN } from "./cluster.js";
import { closeAfter, createClient } from "./workers.js";

for (const kind of ["total", "fold", "worker"]) {
  test(`a denied append is an answer only on the current state of a ${kind}, and is definite`, async (context) => {
    const client = createClient<Event>(0, { token: TELLER_TOKEN.secret, attemptTimeoutMs: 60_000 });
    const total = client.defineTotal({ types: ["Opened"] });
    const fold = client.defineFold<boolean>({ types: ["Opened"], initialState: false, evolve: () => true });
    const deposit = client.defineDecider({
      name: `deposit-${kind}`,
      ...(kind === "worker" && { folds: { fold } }),
      query: (account: string) => [kind === "total" ? total.select(account) : fold.select(account)],
      decide: (account, [state]) => {
        const isOpen = typeof state === "boolean" ? state : state.countExceeds(0);
        const types = isOpen ? ["Deposited"] : ["Opened", "Deposited"];
        return { events: types.map((type) => ({ type, tags: [account] })), result: "deposited" };
      },
    });
    const handle = await closeAfter(context, client.register(deposit));
    const [account, options] = [`account:${kind}`, { idempotencyKey: kind }];
    await assert.rejects(handle.decide(account, options), { code: "permission_denied" });
    await createClient<Event>().append({ events: [{ type: "Opened", tags: [account] }] });
    assert.equal((await handle.decide(account, options)).result, "deposited");

    for (const denied of ["unreadable:1", "account:unopened"])
      await assert.rejects(handle.decide(denied, options), { code: /^(idempotency_key_reused|permission_denied)$/ });
  });
}
