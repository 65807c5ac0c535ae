"""The spans of a client, and those that its node exports."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from conftest import LONG_TIMEOUTS, run_node
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

from tagstore import Client, Event


def test_calls_under_a_sampled_span_reach_the_node(tmp_path: Path) -> None:
    exported = bytearray()

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            exported.extend(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(200)
            self.end_headers()

    exporter, provider = InMemorySpanExporter(), TracerProvider()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    with HTTPServer(("127.0.0.1", 0), Collector) as collector:
        threading.Thread(target=collector.serve_forever, daemon=True).start()
        variables = {"OTEL_EXPORTER_OTLP_ENDPOINT": f"http://127.0.0.1:{collector.server_port}"}
        # The node exports its last spans when it stops.
        with (
            run_node(tmp_path, [], [], variables) as address,
            Client([f"http://{address}"], tracer_provider=provider, **LONG_TIMEOUTS) as store,
        ):
            store.append([Event("Untraced")])
            with provider.get_tracer("test").start_as_current_span("request") as root:
                store.append([Event("Traced")])
                store.lookup_key("unused")
        collector.shutdown()

    spans = exporter.get_finished_spans()
    assert [span.name for span in spans] == ["tagstore append", "tagstore key", "request"]
    for span in spans[:2]:
        assert span.parent == root.get_span_context()
        assert span.context.span_id.to_bytes(8) in exported
    assert (exported.count(b"prepare"), exported.count(b"commit")) == (1, 1)
