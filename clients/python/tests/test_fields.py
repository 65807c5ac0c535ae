"""No codec omits a field."""

import json
from collections.abc import Callable
from dataclasses import fields, replace
from typing import Any
from urllib.request import urlopen

import pytest

from tagstore import Client, Condition, Event, Group, Limit, QueryItem
from tagstore._core import codec

ITEM = QueryItem(["A"], ["a"])
OTHER_VALUES: dict[type, Any] = {int: 9, str: "other", bool: False, list: [], dict: {}, QueryItem: QueryItem(["B"])}


@pytest.mark.parametrize(
    ("value", "encode"),
    [
        (Event("A", ["a"], "data", 2, {"trace": "1"}), codec.encode_event),
        (ITEM, codec.encode_item),
        (Limit(ITEM, 1, 2, 3, 4, 5, "cluster"), lambda limit: codec.encode_limit(limit, "")),
        (Condition([ITEM], 1, "cluster", True), lambda condition: codec.encode_guards(condition, [], "")),
        (Group("a", 2, 1), codec.encode_group),
    ],
)
def test_request_has_every_field(value: Any, encode: Callable[[Any], object]) -> None:
    for field in fields(value):
        other = OTHER_VALUES[type(getattr(value, field.name))]
        assert encode(replace(value, **{field.name: other})) != encode(value), field.name


def test_result_has_every_field_of_the_response(url: str, store: Client, tag: str) -> None:
    def post_request(path: str, request: object) -> Any:
        with urlopen(f"{url}/v1/{path}", json.dumps(request).encode()) as response:
            return json.load(response)

    for name in ("Kept", "Personal"):
        store.append([Event(name, [tag], "data", 2, {"trace": "1"})], idempotency_key=tag + name, result=1)
    store.append([Event("Personal", [tag])], idempotency_key=tag)
    store.erase([QueryItem(["Personal"], [tag])], confirm=True)
    events = post_request("read", {"query": {"items": [{"tags": [tag]}]}})["events"]
    receipts = [post_request("key", {"idempotencyKey": tag + name}) for name in ("Kept", "Personal", "")]
    assert [receipt.get("erased") for receipt in receipts] == [None, True, True]
    assert store.check(idempotency_key=tag).receipt == store.lookup_key(tag)
    responses: list[tuple[Any, Callable[[Any], object]]] = [(event, codec.decode_event) for event in events]
    for response, decode in responses + [(receipt, codec.decode_receipt) for receipt in receipts]:
        for name in response:
            try:
                shortened = decode({key: value for key, value in response.items() if key != name})
            except KeyError:
                continue
            assert shortened != decode(response), name
