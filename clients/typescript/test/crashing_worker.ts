// A worker of crash.test.ts. It keeps one item hot, and exits when it runs the command "crash".

import { Client } from "@wildgate/tagstore";
import { TOKENS } from "./cluster.js";

const client = new Client({ endpoints: [process.argv[2]!], token: TOKENS.admin });
const counter = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
const origins = new Set<unknown>();
const handle = await client.register(
  {
    name: "crashing",
    folds: { counter },
    query: (_command: unknown) => [counter.select("crashing")],
    decide(command) {
      if (command === "crash") process.exit(1);
      if (origins.add(command).size === 6) {
        origins.clear();
        process.send!("owner");
      }
      return { events: [{ type: "Counted", tags: ["crashing"] }], result: null };
    },
  },
  { trustsPeers: true },
);
const sendCommand = (command: unknown) => handle.decide(command).catch(() => {});
process.on("message", (command) => sendCommand(command).then(() => process.send!("answered")));
process.on("disconnect", () => process.exit());
process.send!("registered");
for (;;) await Promise.all(Array.from({ length: 16 }, () => sendCommand(process.pid)));
