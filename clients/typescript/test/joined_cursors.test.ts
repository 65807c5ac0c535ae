import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@wildgate/tagstore";
import { Cluster, TOKENS } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.start(1));
after(() => cluster.stop());

test("joined cursors may repeat their marks beyond the size limit of a request", async () => {
  const client = new Client({ endpoints: cluster.endpoints, token: TOKENS.admin });
  await client.append({ events: [{ type: "Sold" }, { type: "Refunded" }] });
  const joined = Array.from({ length: 256 * 256 }, () => `1@${client.clusterId}`).join(",");
  for await (const { events } of client.subscribe({ after: joined })) {
    assert.deepEqual(
      events.map(({ type }) => type),
      ["Refunded"],
    );
    break;
  }
});
