"""Each test asserts the right behaviour, and is expected to fail. README.md lists them."""

import asyncio
from contextlib import suppress

import pytest

from tagstore import AsyncClient, Event, TagstoreError


class KnownSymptomError(Exception):
    """The failure that a test expects."""


@pytest.mark.xfail(strict=True, raises=KnownSymptomError)
def test_known_bug_upload_that_advances_does_not_time_out() -> None:
    answer = b'{"firstPosition":1,"lastPosition":1}'

    async def run_scenario() -> None:
        handlers: list[asyncio.Task[None] | None] = []

        async def read_slowly(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            """Takes at least 3 s for the request, in steps of 25 ms."""
            handlers.append(asyncio.current_task())
            with suppress(asyncio.CancelledError, ConnectionError):
                while (chunk := await reader.read(50_000)) and b"fenceToken" not in chunk:
                    await asyncio.sleep(0.025)
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(answer), answer))
            writer.close()

        async with await asyncio.start_server(read_slowly, "127.0.0.1", 0) as server:
            endpoint = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with AsyncClient([endpoint], attempt_timeout=1, retry_timeout=0) as client:
                try:
                    await client.append([Event("Uploaded", data="x" * 1_000_000)] * 6)
                except TagstoreError as error:
                    if "no response within" in error.message:
                        raise KnownSymptomError from error
                    raise
                finally:
                    for handler in filter(None, handlers):
                        handler.cancel()

    asyncio.run(run_scenario())
