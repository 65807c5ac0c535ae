"""OpenTelemetry spans. Only a client with a tracer provider imports this module."""

from collections.abc import Awaitable, Callable

from opentelemetry import trace

from ._core.codec import Fields
from ._core.errors import TagstoreError


async def trace_send(tracer: trace.Tracer, operation: str, send: Callable[[str], Awaitable[Fields]]) -> Fields:
    """Gives `send` a span, and its W3C trace context, only under a sampled one."""
    if not trace.get_current_span().get_span_context().trace_flags.sampled:
        return await send("")
    span = tracer.start_span(f"tagstore {operation}", kind=trace.SpanKind.CLIENT)
    context = span.get_span_context()
    code = "aborted"
    try:
        reply = await send(f"00-{context.trace_id:032x}-{context.span_id:016x}-{context.trace_flags:02x}")
        code = "ok"
        return reply
    except TagstoreError as error:
        code = error.code
        if error.is_transient:
            span.set_status(trace.StatusCode.ERROR, code)
        raise
    finally:
        span.set_attributes({"db.system.name": "tagstore", "tagstore.code": code})
        span.end()
