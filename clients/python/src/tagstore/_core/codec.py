"""Converts between the model and the JSON of the HTTP API."""

import json
from base64 import b64decode, b64encode
from collections.abc import Sequence
from typing import Any

from .errors import TagstoreError
from .model import Condition, Event, Group, Limit, QueryItem, Receipt, SequencedEvent

Fields = dict[str, Any]

_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def encode_json(value: Any) -> bytes:
    try:
        return _ENCODER.encode(value).encode()
    except (TypeError, ValueError, RecursionError) as cause:
        raise TagstoreError("invalid_argument", f"the request is not serializable as JSON: {cause}") from cause


def merge_objects(first: bytes, second: bytes) -> bytes:
    """Returns the JSON object with the fields of both, neither of which is empty."""
    return first[:-1] + b"," + second[1:]


def refuse_string(name: str, values: object) -> None:
    """A str satisfies the type Sequence, but would count as its characters, or as no restriction if it is empty."""
    if isinstance(values, str):
        raise TagstoreError("invalid_argument", f"{name} is the str {values!r}; expected a list")


def encode_event(event: Event) -> Fields:
    refuse_string("tags", event.tags)
    fields: Fields = {"type": event.type}
    if event.tags:
        fields["tags"] = event.tags
    if isinstance(event.data, bytes | bytearray):
        fields["dataBase64"] = b64encode(event.data).decode()
    elif event.data is not None:
        fields["data"] = event.data
    if event.quantity != 1:
        fields["quantity"] = event.quantity
    if event.metadata:
        fields["metadata"] = dict(event.metadata)
    return fields


def decode_event(fields: Fields) -> SequencedEvent:
    return SequencedEvent(
        fields["type"],
        fields.get("tags", []),
        _decode_payload(fields, "data"),
        fields.get("quantity", 1),
        fields.get("metadata", {}),
        fields["position"],
        fields["historyId"],
        fields["timestamp"],
        fields.get("erased", False),
        fields.get("ordinary", False),
    )


def decode_receipt(fields: Fields) -> Receipt | None:
    if not fields.get("committed"):
        return None
    result = _decode_payload(fields, "result")
    return Receipt(
        fields["firstPosition"],
        fields["lastPosition"],
        result,
        fields.get("commandHash"),
        "erased" in fields,
        "erasedCopy" in fields,
    )


def _decode_payload(fields: Fields, name: str) -> Any:
    encoded = fields.get(name + "Base64")
    return fields.get(name) if encoded is None else b64decode(encoded)


def encode_item(item: QueryItem) -> Fields:
    return {name: values for name, values in (("types", item.types), ("tags", item.tags)) if values != ()}


def encode_query(items: Sequence[QueryItem], includes_erasures: bool = False) -> Fields:
    refuse_string("the query", items)
    fields: Fields = {"items": [encode_item(item) for item in items]}
    if includes_erasures:
        fields["includesErasures"] = True
    return fields


def encode_range(after: int, before: int, cluster_id: str) -> Fields:
    bounds = (("after", after), ("before", before), ("clusterId", cluster_id))
    return {name: value for name, value in bounds if value}


def encode_limit(limit: Limit, default_cluster_id: str) -> Fields:
    bounds = (
        ("minCount", limit.min_count),
        ("maxCount", limit.max_count),
        ("minQuantity", limit.min_quantity),
        ("maxQuantity", limit.max_quantity),
    )
    return {
        "item": encode_item(limit.item),
        **{name: bound for name, bound in bounds if bound is not None},
        **encode_range(limit.after, 0, limit.cluster_id or default_cluster_id),
    }


def encode_guards(condition: Condition | None, limits: Sequence[Limit], default_cluster_id: str) -> Fields:
    refuse_string("limits", limits)
    fields: Fields = {"limits": [encode_limit(limit, default_cluster_id) for limit in limits]}
    if condition is not None:
        fields["condition"] = {
            "failIfEventsMatch": encode_query(condition.fail_if_events_match, condition.includes_erasures),
            **encode_range(condition.after, 0, condition.cluster_id or default_cluster_id),
        }
    return fields


def encode_group(group: Group) -> Fields:
    return {"tagPrefix": group.tag_prefix, "memberCount": group.member_count, "memberIndex": group.member_index}


def select_events(item: QueryItem, events: Sequence[Event]) -> list[Event]:
    """Returns the events that match `item`."""
    return [
        event
        for event in events
        if (not item.types or event.type in item.types) and all(tag in event.tags for tag in item.tags)
    ]


def build_item(types: tuple[str, ...], tags: tuple[str, ...]) -> QueryItem:
    """Returns the item of a total or fold, which is a cache key."""
    for name in types + tags:
        if not isinstance(name, str):
            raise TypeError(f"a type or tag is {name!r}; expected a str")
    return QueryItem(types, tags)
