"""The memory of a fold's state."""

import gc
import sys
import weakref
from collections.abc import Container
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

_LEAF_TYPES = frozenset((type(None), bool, int, float, str, bytes))
# These lead to the whole program.
_CODE_TYPES = (type, ModuleType, FunctionType, BuiltinFunctionType)
_MIN_LARGE_OBJECT_BYTES = 512


def collect_objects(state: Any, excluded_ids: Container[int] = ()) -> dict[int, Any]:
    """Returns the objects that `state` reaches, by ID, without passing through `excluded_ids`."""
    objects: dict[int, Any] = {}
    pending = [state]
    while pending:
        value = pending.pop()
        if (value_id := id(value)) in objects or value_id in excluded_ids:
            continue
        if type(value) in _LEAF_TYPES:
            objects[value_id] = value
        elif not issubclass(type(value), _CODE_TYPES):
            objects[value_id] = value
            pending += gc.get_referents(value)
            if issubclass(type(value), dict):
                # The collector omits keys of the type str.
                pending += dict.keys(value)
    return objects


class Measurement:
    """The size of a state. It keeps the large objects that it has counted, so that their IDs stay valid."""

    def __init__(self, objects: dict[int, Any]) -> None:
        self.byte_count = 0
        self.large_objects: dict[int, Any] = {}
        for object_id, value in objects.items():
            self.byte_count += (object_bytes := sys.getsizeof(value, 0))
            if object_bytes >= _MIN_LARGE_OBJECT_BYTES:
                self.large_objects[object_id] = value


class StateMeter:
    """Measures the states of one fold. A large object that several of them reach counts for only one."""

    def __init__(self, first_initial_state: Any, second_initial_state: Any) -> None:
        first, second = collect_objects(first_initial_state), collect_objects(second_initial_state)
        # What two initial states have in common, such as a catalog, counts for none.
        self._constants = {object_id: value for object_id, value in first.items() if object_id in second}
        self._excluded_ids = set(self._constants)

    def measure_state(self, state: Any) -> Measurement:
        """The caller must have dropped its previous measurement."""
        measurement = Measurement(collect_objects(state, self._excluded_ids))
        if owned_ids := set(measurement.large_objects):
            self._excluded_ids |= owned_ids
            weakref.finalize(measurement, self._excluded_ids.difference_update, owned_ids)
        return measurement
