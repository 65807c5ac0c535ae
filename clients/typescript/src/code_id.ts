// The source text of a decider's functions omits the helpers and constants that they use. So
// code is identified as in the Go client, by the whole program: every module that is loaded at the registration.

import { importBuiltin } from "./builtin.js";
import { loadInspector } from "./inspector.js";

/**
 * Returns a hash of the program and of `parts`, or "" if there is no `programId` and the modules are unknown.
 * `listReachedScripts` returns the IDs of the code that the rules reach, which includes WebAssembly and that of node:vm or eval.
 */
export async function computeCodeId(
  programId: string | undefined,
  parts: unknown[],
  listReachedScripts: () => Iterable<string>,
): Promise<string> {
  programId ||= await hashProgram(listReachedScripts).catch(() => "");
  return programId && hashValue([programId, parts]);
}

const variantsByClient = new WeakMap<object, Map<string, Function[][]>>();

/**
 * Numbers the different `functions` that one client has registered under `name`. Closures with the same source
 * may capture different values, so only registrations with equal numbers run each other's commands.
 */
export function findVariantIndex(client: object, name: string, functions: Function[]): number {
  const variantsByName = variantsByClient.get(client) ?? new Map<string, Function[][]>();
  const variants = variantsByName.get(name) ?? [];
  variantsByClient.set(client, variantsByName.set(name, variants));
  const index = variants.findIndex((variant) => variant.every((element, index) => element === functions[index]));
  return index >= 0 ? index : variants.push(functions) - 1;
}

async function hashValue(value: unknown): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(JSON.stringify(value)));
  return btoa(String.fromCharCode(...new Uint8Array(digest)));
}

async function hashProgram(listReachedScripts: () => Iterable<string>): Promise<string> {
  const [{ createRequire }, { readFileSync, statSync }, { createHash }, { execPath }] = await Promise.all(
    ["module", "fs", "crypto", "process"].map(importBuiltin),
  );
  const hashes: string[] = [];
  // The directory may differ between machines.
  const addHash = (path: string, hash: string) => hashes.push(`${path.split(/[/\\]/).at(-1)} ${hash}`);
  // Whether V8 still has a script that is no module depends on the garbage collector, unless the rules reach it.
  const reachedIds = new Set(listReachedScripts());
  const inspector = (await loadInspector())()!;
  try {
    for (const script of inspector.listScripts()) {
      if (script.isModule) addHash(script.url, script.hash);
      else if (reachedIds.has(script.scriptId)) addHash("", inspector.identifyScript(script));
    }
  } finally {
    inspector.disconnect();
  }
  // V8 discards a CommonJS script that defines no function, and never sees a JSON module.
  for (const path of Object.keys(createRequire(execPath).cache)) {
    // A deploy may have replaced the file since it was loaded.
    if (statSync(path).ctimeMs > performance.timeOrigin) return "";
    addHash(path, createHash("sha256").update(readFileSync(path)).digest("hex"));
  }
  return hashes.length > 0 ? hashValue(hashes.sort()) : "";
}
