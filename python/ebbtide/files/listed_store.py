"""A Zarr store that is just what one listing showed. Importing this imports zarr."""

import asyncio
from collections.abc import AsyncIterator, Callable, Collection, Iterable
from typing import Any

from zarr.abc.store import OffsetByteRequest, RangeByteRequest, Store


class ListedStore(Store):
    """Zarr's own gives the fill value for any chunk that does not come. Here `read` gives None only
    for a chunk that was not listed, and raises an error for any other."""

    supports_writes = supports_deletes = supports_partial_writes = False
    supports_listing = True

    def __init__(self, keys: Collection[str], read: Callable[[str, slice], bytes | None]) -> None:
        super().__init__(read_only=True)
        self._keys, self._read = keys, read

    def __eq__(self, other: object) -> bool:
        return self is other

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        found = await asyncio.to_thread(self._read, key, _as_slice(byte_range))
        return None if found is None else prototype.buffer.from_bytes(found)

    async def get_partial_values(self, prototype: Any, key_ranges: Iterable[Any]) -> list[Any]:
        return await asyncio.gather(*(self.get(key, prototype, part) for key, part in key_ranges))

    async def exists(self, key: str) -> bool:
        return key in self._keys

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        for key in (key for key in self._keys if key.startswith(prefix)):
            yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        folder = f"{prefix.strip('/')}/".lstrip("/")
        inside = (key.removeprefix(folder) for key in self._keys if key.startswith(folder))
        for name in sorted({key.partition("/")[0] for key in inside}):
            yield name

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def set(self, *_: Any, **__: Any) -> None:
        self._check_writable()

    delete = set_partial_values = set


def _as_slice(request: Any) -> slice:
    if request is None:
        return slice(None)
    if isinstance(request, RangeByteRequest):
        return slice(request.start, request.end)
    return slice(
        request.offset if isinstance(request, OffsetByteRequest) else -request.suffix, None
    )
