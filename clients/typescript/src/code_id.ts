// The source text of a decider's functions omits the helpers and constants that they use. So
// code is identified as in the Go client, by the whole program: every module that is loaded at the registration.

import { importBuiltin } from "./builtin.js";

/** Returns a hash of the program and of `parts`, or "" if there is no `programId` and the modules are unknown. */
export async function computeCodeId(programId: string | undefined, parts: unknown[]): Promise<string> {
  programId ||= await hashProgram().catch(() => "");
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

async function hashProgram(): Promise<string> {
  const [{ createRequire }, { readFileSync, statSync }, { createHash }, { execPath }, { Session }] = await Promise.all(
    ["module", "fs", "crypto", "process", "inspector"].map(importBuiltin),
  );
  const hashes: string[] = [];
  // The directory may differ between machines.
  const addHash = (path: string, hash: string) => hashes.push(`${path.split(/[/\\]/).at(-1)} ${hash}`);
  // Enabling the debugger reports, synchronously, each script with the hash of the text from which it was compiled.
  const session = new Session();
  session.connect();
  session.on("Debugger.scriptParsed", ({ params }: { params: { url: string; hash: string; isModule?: boolean } }) => {
    if (params.isModule) addHash(params.url, params.hash);
  });
  session.post("Debugger.enable");
  session.disconnect();
  // V8 discards a CommonJS script that defines no function, and never sees a JSON module.
  for (const path of Object.keys(createRequire(execPath).cache)) {
    // A deploy may have replaced the file since it was loaded.
    if (statSync(path).ctimeMs > performance.timeOrigin) return "";
    addHash(path, createHash("sha256").update(readFileSync(path)).digest("hex"));
  }
  return hashes.length > 0 ? hashValue(hashes.sort()) : "";
}
