"""A bounded map."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

ValueT = TypeVar("ValueT")


class Cache(Generic[ValueT]):
    """Evicts the least recently used entry beyond `max_entry_count`."""

    def __init__(self, max_entry_count: int) -> None:
        self._max_entry_count = max_entry_count
        self._entries: OrderedDict[Hashable, ValueT] = OrderedDict()

    def find_value(self, key: Hashable) -> ValueT | None:
        value = self._entries.get(key)
        if value is not None:
            self._entries.move_to_end(key)
        return value

    def add_value(self, key: Hashable, value: ValueT) -> ValueT:
        self._entries[key] = value
        if len(self._entries) > self._max_entry_count:
            self._entries.popitem(last=False)
        return value
