"""The memory of a fold's state."""

import gc
import sys
from collections.abc import Container
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

_LEAF_TYPES = frozenset((type(None), bool, int, float, str, bytes))
# These lead to the whole program.
_CODE_TYPES = (type, ModuleType, FunctionType, BuiltinFunctionType)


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


def measure_state(state: Any, excluded_ids: Container[int]) -> int:
    return sum(sys.getsizeof(value, 0) for value in collect_objects(state, excluded_ids).values())
