// Node's fetch costs three times the CPU time of node:http, on the thread that also runs the decisions of a hot item.

import { importBuiltin } from "./builtin.js";

/** Below the idle timeout of gateways and usual proxies, as in Node's fetch. */
const IDLE_SOCKET_TIMEOUT_MS = 4000;

export interface HttpRequest {
  url: string;
  method: string;
  headers: Record<string, string>;
  body?: string;
  /** Ends the request and its response. */
  signal: AbortSignal;
}

export interface HttpResponse {
  status: number;
  getHeader(name: string): string | undefined;
  /** Returns the next part of the body, or undefined at its end. */
  readText(): Promise<string | undefined>;
}

/** The parts of node:http that are used here. */
interface IncomingMessage extends AsyncIterable<string> {
  statusCode: number;
  headers: Record<string, string | undefined>;
  setEncoding(encoding: "utf8"): void;
}

interface ClientRequest {
  on(event: "error", listener: (error: Error) => void): void;
  end(body?: string): void;
  destroy(): void;
}

type OpenRequest = (url: string, options: object, onResponse: (message: IncomingMessage) => void) => ClientRequest;

const originalFetch = globalThis.fetch;
const openersByScheme = new Map<string, Promise<OpenRequest | undefined>>();

/** Sends `request` once, without following a redirect. It uses node:http, unless the application has its own fetch. */
export async function sendRequest(request: HttpRequest, customFetch?: typeof fetch): Promise<HttpResponse> {
  const openRequest = !customFetch && fetch === originalFetch && (await getOpener(request.url.split(":", 1)[0]!));
  return openRequest ? sendWithNode(request, openRequest) : sendWithFetch(request, customFetch ?? fetch);
}

function getOpener(scheme: string): Promise<OpenRequest | undefined> {
  const loadOpener = async (): Promise<OpenRequest> => {
    const { Agent, request } = await importBuiltin(scheme);
    const agent = new Agent({ keepAlive: true, timeout: IDLE_SOCKET_TIMEOUT_MS });
    return (url, options, onResponse) => request(url, { ...options, agent }, onResponse);
  };
  if (!openersByScheme.has(scheme))
    openersByScheme.set(
      scheme,
      loadOpener().catch(() => undefined),
    );
  return openersByScheme.get(scheme)!;
}

function sendWithNode({ url, method, headers, body, signal }: HttpRequest, openRequest: OpenRequest) {
  return new Promise<HttpResponse>((resolve, reject) => {
    signal.throwIfAborted();
    const request = openRequest(url, { method, headers }, (message) => {
      message.setEncoding("utf8");
      const parts = message[Symbol.asyncIterator]();
      resolve({
        status: message.statusCode,
        getHeader: (name) => message.headers[name.toLowerCase()],
        readText: async () => (await parts.next()).value,
      });
    });
    signal.addEventListener("abort", () => request.destroy());
    request.on("error", reject);
    request.end(body);
  });
}

async function sendWithFetch({ url, ...init }: HttpRequest, fetchResponse: typeof fetch): Promise<HttpResponse> {
  // With any other values, fetch clones the request, which doubles its CPU time.
  const { status, headers, body } = await fetchResponse(url, { ...init, redirect: "error", window: null });
  const [reader, decoder] = [body?.getReader(), new TextDecoder()];
  // Node.js 20 forgets the signal of a request that it has not cloned, once the headers have arrived.
  init.signal.addEventListener("abort", () => reader?.cancel().catch(() => {}));
  const readText = async () => {
    const bytes = (await reader?.read())?.value;
    return bytes && decoder.decode(bytes, { stream: true });
  };
  return { status, getHeader: (name) => headers.get(name) ?? undefined, readText };
}
