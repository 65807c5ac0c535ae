import { isTransient, TagstoreError } from "./error.js";

const SAMPLED_FLAG = 1;
const CLIENT_SPAN_KIND = 2;
const ERROR_STATUS_CODE = 2;

interface Span {
  spanContext(): { traceId: string; spanId: string; traceFlags: number };
  setAttribute(name: string, value: string): unknown;
  setStatus(status: { code: number; message?: string }): unknown;
  end(): void;
}

/** The part of the module `@opentelemetry/api` that the client uses. */
export interface OpenTelemetry {
  trace: {
    getActiveSpan(): Span | undefined;
    getTracer(name: string): { startSpan(name: string, options: { kind: number }): Span };
  };
}

/** Gives `send` a span, and its W3C trace context, only under a sampled one. So the application's sampler decides. */
export function traceSend<Result>(
  api: OpenTelemetry | undefined,
  operation: string,
  send: (traceparent?: string) => Promise<Result>,
): Promise<Result> {
  const parent = api?.trace.getActiveSpan();
  return parent && parent.spanContext().traceFlags & SAMPLED_FLAG ? sendInSpan(api!, operation, send) : send();
}

async function sendInSpan<Result>(
  api: OpenTelemetry,
  operation: string,
  send: (traceparent?: string) => Promise<Result>,
): Promise<Result> {
  const span = api.trace.getTracer("@wildgate/tagstore").startSpan(`tagstore ${operation}`, { kind: CLIENT_SPAN_KIND });
  const { traceId, spanId, traceFlags } = span.spanContext();
  let code = "ok";
  try {
    return await send(`00-${traceId}-${spanId}-0${traceFlags & SAMPLED_FLAG}`);
  } catch (error) {
    code = error instanceof TagstoreError ? error.code : "aborted";
    if (isTransient(error)) span.setStatus({ code: ERROR_STATUS_CODE, message: code });
    throw error;
  } finally {
    span.setAttribute("db.system.name", "tagstore");
    span.setAttribute("tagstore.code", code);
    span.end();
  }
}

/** Returns the start of a line of a batch. */
export function startLine(traceparent: string | undefined): string {
  return traceparent ? `{"traceparent":"${traceparent}",` : "{";
}
