"""An HTTP proxy that records requests and loses responses."""

import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.test_utils import RawTestServer


@dataclass
class Proxy:
    url: str = ""
    # The calls of each batch.
    batches: list[list[dict[str, Any]]] = field(default_factory=list)
    # This many further requests are executed, and get status 502.
    lost_response_count: int = 0
    # Each subscription ends after this many events.
    events_per_stream: int = 0
    # The next requests get these statuses, and are not forwarded.
    statuses: list[int] = field(default_factory=list)


@asynccontextmanager
async def run_proxy(upstream_url: str) -> AsyncIterator[Proxy]:
    proxy = Proxy()

    async def forward_request(request: web.BaseRequest) -> web.Response:
        body = await request.read()
        if proxy.statuses:
            return web.Response(status=proxy.statuses.pop(0))
        if request.path == "/v1/batch":
            proxy.batches.append([json.loads(line) for line in body.splitlines()])
        headers = {name: value for name, value in request.headers.items() if name.startswith("Tagstore-")}
        target = upstream_url + request.raw_path
        async with aiohttp.request(request.method, target, data=body, headers=headers) as reply:
            if request.path == "/v1/subscribe":
                content = b""
                while content.count(b"\n\n") < proxy.events_per_stream and b"caught-up" not in content:
                    content += await reply.content.readuntil(b"\n\n")
            else:
                content = await reply.read()
        if proxy.lost_response_count > 0:
            proxy.lost_response_count -= 1
            return web.Response(status=502, text="bad gateway")
        headers = {name: value for name, value in reply.headers.items() if name.startswith("Tagstore-")}
        return web.Response(status=reply.status, body=content, headers=headers)

    async with RawTestServer(forward_request) as server:
        proxy.url = str(server.make_url(""))
        yield proxy
