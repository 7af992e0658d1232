"""Any writer's Zarr 3, in the form that xarray needs. Importing this imports zarr."""

import base64
import json
import struct
from typing import Any

from zarr.storage import WrapperStore


def changes(array: Any, number: int) -> dict[str, Any]:
    """To an array's header. Axes need have no names, and only xarray writes a float's `_FillValue`
    in base 64. An axis with no name is the array's own, since nothing says that it is another's."""
    found: dict[str, Any] = {}
    if array.metadata.zarr_format != 3:
        return found
    given = array.metadata.dimension_names or array.attrs.get("_ARRAY_DIMENSIONS")
    names = [name or f"dim_{number}_dim_{i}" for i, name in enumerate(given or [None] * array.ndim)]
    if names != [*(array.metadata.dimension_names or ())]:
        found["dimension_names"] = names
    fill = array.attrs.get("_FillValue")
    is_plain = isinstance(fill, int | float) or fill in ("NaN", "Infinity", "-Infinity")
    if array.dtype.kind == "f" and is_plain:
        encoded = base64.b64encode(struct.pack("<d", float(fill))).decode()
        found["attributes"] = {**array.attrs, "_FillValue": encoded}
    return found


class Amended(WrapperStore[Any]):
    """A store that is read with some changes to its arrays' headers."""

    def __init__(self, store: Any, by_array: dict[str, dict[str, Any]]) -> None:
        super().__init__(store)
        self._changes = {f"{name}/zarr.json": x for name, x in by_array.items() if x}

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        found = await self._store.get(key, prototype, byte_range)
        if found is None or key not in self._changes:
            return found
        header = json.loads(found.to_bytes()) | self._changes[key]
        return prototype.buffer.from_bytes(json.dumps(header).encode())
