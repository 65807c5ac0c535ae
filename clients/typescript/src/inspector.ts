// Reads what reflection cannot: scopes, private fields, bound arguments and the entries of weak collections.

import { importBuiltin } from "./builtin.js";

/** Matches no name after the dot of a member access. */
const IDENTIFIER = /(?<![\p{ID_Continue}$]|[\w$)\]?]\.)[\p{ID_Start}$_][\p{ID_Continue}$]*/gu;
const BRIDGE_NAME = "__tagstoreBridge";

/** The part of node:inspector's Session that is used here. On its own thread it answers synchronously. */
interface InspectorSession {
  connect(): void;
  disconnect(): void;
  on(event: string, listener: (message: { params: Script }) => void): void;
  post(method: string, parameters: object, callback: (error: Error | null, result: unknown) => void): void;
}

/** A unit of compiled JavaScript or WebAssembly. */
export interface Script {
  scriptId: string;
  url: string;
  hash: string;
  isModule?: boolean;
  scriptLanguage?: string;
}

interface RemoteProperty {
  name: string;
  value?: { objectId?: string; unserializableValue?: string; value?: any };
}

export interface HiddenValues {
  privateValues: unknown[];
  /** The objects in internal slots, apart from `scopes`. */
  internalValues: unknown[];
  /** The target, `this` and arguments of a bound function. */
  boundValues: unknown[];
  /** Copies of the variables around a function, innermost first. `description` starts with the type of the scope. */
  scopes: { description: string; object: object }[];
  /** Identifies the source of a function. */
  scriptId?: string;
}

/** Listing the scripts costs the size of the program, so all sessions share the result. */
const urlsByScriptId = new Map<string, string>();

export class Inspector {
  /** Passes values between this code and the inspector. */
  readonly #bridge: unknown[] = [];
  readonly #bridgeId: string;
  #scripts?: Script[];

  constructor(
    private readonly session: InspectorSession,
    readonly isProxy: (node: object) => boolean,
  ) {
    session.connect();
    Reflect.set(globalThis, BRIDGE_NAME, this.#bridge);
    this.#bridgeId = this.#postMessage("Runtime.evaluate", { expression: BRIDGE_NAME }).result.objectId;
    Reflect.deleteProperty(globalThis, BRIDGE_NAME);
  }

  /** Enabling the debugger reports, synchronously, each script with the hash of the text from which it was compiled. */
  listScripts(): Script[] {
    if (this.#scripts) return this.#scripts;
    const scripts: Script[] = (this.#scripts = []);
    this.session.on("Debugger.scriptParsed", ({ params }) => {
      scripts.push(params);
      if (params.url) urlsByScriptId.set(params.scriptId, params.url);
    });
    this.#postMessage("Debugger.enable", {});
    return scripts;
  }

  findScriptUrl(scriptId: string): string | undefined {
    if (!urlsByScriptId.has(scriptId)) this.listScripts();
    return urlsByScriptId.get(scriptId);
  }

  inspectNode(node: object): HiddenValues {
    this.#bridge.push(node);
    const request = { objectId: this.#callBridge("pop", []), ownProperties: true };
    const answer = this.#postMessage("Runtime.getProperties", request);
    const internal: RemoteProperty[] = answer.internalProperties ?? [];
    const selectObjects = (isScopes: boolean) =>
      internal.filter(({ name, value }) => value?.objectId && (name === "[[Scopes]]") === isScopes);
    const [fields, slots] = [(answer.privateProperties ?? []) as RemoteProperty[], selectObjects(false)];
    this.#callBridge("push", [...fields, ...slots, ...selectObjects(true)]);
    const location = internal.find(({ name }) => name === "[[FunctionLocation]]")?.value?.value;
    const privateValues = this.#bridge.splice(0, fields.length);
    const internalValues = this.#bridge.splice(0, slots.length);
    const getSlot = (name: string) => internalValues[slots.findIndex((slot) => slot.name === name)];
    return {
      privateValues,
      internalValues,
      boundValues: [
        getSlot("[[TargetFunction]]"),
        getSlot("[[BoundThis]]"),
        ...((getSlot("[[BoundArgs]]") as unknown[]) ?? []),
      ],
      scopes: Array.from((this.#bridge.pop() ?? []) as HiddenValues["scopes"]),
      scriptId: location?.scriptId,
    };
  }

  /** The hash of a WebAssembly script is that of an empty text, so this returns its bytes. */
  identifyScript({ scriptId, scriptLanguage, hash }: Script): string {
    return scriptLanguage === "WebAssembly"
      ? this.#postMessage("Debugger.getScriptSource", { scriptId }).bytecode
      : hash;
  }

  disconnect(): void {
    this.session.disconnect();
  }

  #callBridge(method: "push" | "pop", properties: RemoteProperty[]): string {
    return this.#postMessage("Runtime.callFunctionOn", {
      objectId: this.#bridgeId,
      functionDeclaration: `function (...values) { return this.${method}(...values); }`,
      arguments: properties.map(({ value: { objectId, unserializableValue, value } = {} }) =>
        objectId ? { objectId } : { unserializableValue, value },
      ),
    }).result.objectId;
  }

  #postMessage(method: string, parameters: object): any {
    let answer: [Error | null, unknown] = [new Error(`the inspector has not answered ${method}`), undefined];
    this.session.post(method, parameters, (error, result) => (answer = [error, result]));
    if (answer[0]) throw answer[0];
    return answer[1];
  }
}

let loadedModules: Promise<any[]> | undefined;

/** Returns a function that connects an inspector, if the runtime has one. Its caller must disconnect it. */
export async function loadInspector(): Promise<() => Inspector | undefined> {
  const [module, util] = await (loadedModules ??= Promise.all(["inspector", "util"].map(importBuiltin)).catch(
    () => [],
  ));
  return () => {
    try {
      return new Inspector(new module.Session(), util.types.isProxy);
    } catch {
      return undefined;
    }
  };
}

/** Returns a superset of the variables that `source` names. */
export function listIdentifiers(source: string): Set<string> {
  return new Set(source.replace(/\b(globalThis|global)\??\./g, " ").match(IDENTIFIER));
}
