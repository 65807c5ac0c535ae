"""A bounded map."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

ValueT = TypeVar("ValueT")


class Cache(Generic[ValueT]):
    """Evicts the least recently used entry beyond `max_entry_count`, and beyond `max_byte_count`."""

    def __init__(self, max_entry_count: int, max_byte_count: int = 0) -> None:
        self._max_entry_count = max_entry_count
        self._max_byte_count = max_byte_count
        self._byte_count = 0
        self._byte_counts: dict[Hashable, int] = {}
        self._entries: OrderedDict[Hashable, ValueT] = OrderedDict()

    def find_value(self, key: Hashable) -> ValueT | None:
        value = self._entries.get(key)
        if value is not None:
            self._entries.move_to_end(key)
        return value

    def add_value(self, key: Hashable, value: ValueT) -> ValueT:
        self._entries[key] = value
        if len(self._entries) > self._max_entry_count:
            self._evict_oldest()
        return value

    def set_byte_count(self, key: Hashable, value: ValueT, byte_count: int) -> None:
        """Does nothing if `value` has been evicted. Otherwise it stays, whatever its size."""
        if self.find_value(key) is not value:
            return
        self._byte_count += byte_count - self._byte_counts.get(key, 0)
        self._byte_counts[key] = byte_count
        while self._byte_count > self._max_byte_count and len(self._entries) > 1:
            self._evict_oldest()

    def _evict_oldest(self) -> None:
        key, _ = self._entries.popitem(last=False)
        self._byte_count -= self._byte_counts.pop(key, 0)
