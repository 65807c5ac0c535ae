import assert from "node:assert/strict";
import { test } from "node:test";
import { runInThisContext } from "node:vm";
import type { Event } from "@wildgate/tagstore";
import { closeAfter, createClient } from "./workers.js";

declare const WebAssembly: any;

/** Returns an instance whose export `f` returns `price`, from 0 to 63. */
function instantiatePrice(price: number) {
  const header = [0, 0x61, 0x73, 0x6d, 1, 0, 0, 0];
  const [types, functions, exports] = [
    [1, 5, 1, 0x60, 0, 1, 0x7f],
    [3, 2, 1, 0],
    [7, 5, 1, 1, 0x66, 0, 0],
  ];
  const code = [10, 6, 1, 4, 0, 0x41, price, 0x0b];
  return new WebAssembly.Instance(
    new WebAssembly.Module(new Uint8Array([header, types, functions, exports, code].flat())),
  );
}

const COMPILERS: Record<string, (price: number) => () => number> = {
  "node:vm": (price) => runInThisContext(`() => ${price}`),
  "new Function": (price) => new Function(`return ${price}`) as () => number,
  "a WebAssembly function": (price) => instantiatePrice(price).exports.f,
  "a WebAssembly instance":
    (price, instance = instantiatePrice(price)) =>
    () =>
      instance.exports.f(),
};

for (const [name, compilePrice] of Object.entries(COMPILERS)) {
  test(`the code ID depends on the code of ${name} that the rules reach`, async (context) => {
    const codeIds: string[] = [];
    for (const [index, price] of [10, 10, 20].entries()) {
      const recordCodeId: typeof fetch = (url, init) => {
        codeIds[index] ??= JSON.parse(String(init!.body)).codeId;
        return fetch(url, init);
      };
      const client = createClient<Event>(0, { fetch: recordCodeId });
      const folds = { count: client.defineFold({ initialState: 0, evolve: (count) => count + 1 }) };
      const getPrice = compilePrice(price);
      const decider = { name, folds, query: () => [], decide: () => ({ result: getPrice() }) };
      await closeAfter(context, client.register(decider, { trustsPeers: true }));
    }
    assert.deepEqual([codeIds[0] === codeIds[1], codeIds[0] === codeIds[2]], [true, false]);
  });
}
