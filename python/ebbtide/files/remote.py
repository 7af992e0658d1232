"""Inputs at a URL. A Zarr store is read as it is used. Any other file is copied whole to a
temporary one, since its library reads only those."""

import hashlib
import os
import re
import shutil
import tempfile
import weakref
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

from ebbtide.errors import InputError
from ebbtide.files.reading import open_arrays, open_zarr
from ebbtide.files.versions import ZARR_HEADERS, Version

if TYPE_CHECKING:
    from ebbtide.files.servers import Server

Opened = Mapping[Any, Any]


def open_url(url: str) -> tuple[Version, Opened]:
    from ebbtide.files.servers import server_of

    if re.search(r"\?|://[^/]*:[^/]*@", url):
        raise InputError(
            "a URL of inputs may have no query or password, since results record it: give "
            "credentials in fsspec's configuration"
        )
    with _reaching(url):
        server = server_of(url)
        version = _Store(url, server) if server.is_folder() else _Copy(url, server)
        return version, version.open()


@contextmanager
def _reaching(url: str) -> Iterator[None]:
    from ebbtide.files.servers import ChangedError

    try:
        yield
    except InputError:
        raise
    except ChangedError:
        raise _Remote(url).refusal() from None
    except FileNotFoundError as error:
        raise InputError(f"{url} does not exist") from error
    except Exception as error:
        raise InputError(f"{url} cannot be read: {error or type(error).__name__}") from error


class _Remote(Version):
    def __init__(self, url: str) -> None:
        self._path, self._is_store = url, False
        self._headers, self._chunks, self._arrays, self._spent = {}, {}, {}, {}

    def of_array(self, name: str, reading: object) -> None:
        """Nothing says how fine a server's clock is, so its arrays are hashed every time."""


class _Copy(_Remote):
    def __init__(self, url: str, server: "Server") -> None:
        super().__init__(url)
        self._copy = Path(tempfile.mkdtemp(prefix="ebbtide-"), Path(url).name)
        weakref.finalize(self, _remove, self._copy.parent, os.getpid())
        server.copy(self._copy)
        with self._copy.open("rb") as file:
            self.name = hashlib.file_digest(file, "sha256").hexdigest()

    def open(self) -> Opened:
        try:
            return open_arrays(self._copy)
        except InputError as error:
            raise InputError(str(error).replace(str(self._copy), str(self._path))) from error


class _Store(_Remote):
    """Its arrays, and the stamps that every read is held against, are from one listing."""

    def __init__(self, url: str, server: "Server") -> None:
        from ebbtide.files.listed_store import ListedStore

        super().__init__(url := url.rstrip("/"))
        self._server, self._is_store = server, True
        try:
            listed = server.listing()
        except FileNotFoundError as error:
            raise InputError(f"{url} cannot be listed: {error}") from error
        self._chunks = {f"{url}/{key}": stamp for key, stamp in listed.items()}
        self._store = ListedStore(listed.keys(), self._read)

    def open(self) -> Opened:
        return cast(Opened, open_zarr(self._store))

    def require_unchanged(self, name: str, at: tuple[Any, ...] | None = None) -> None:
        from ebbtide.files.servers import REQUESTS_AT_ONCE

        headers = [f"{self._path}/{name}/{x}" for x in ZARR_HEADERS]
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            files = [*(self._chunks.keys() & headers), *self._chunks_of(name, at)]
            if any(pool.map(self._has_changed, files)) or self._was_given_up(name, at):
                raise self.refusal()

    def _read(self, key: str, part: slice) -> bytes | None:
        stamp: Any = self._chunks.get(f"{self._path}/{key}")
        with _reaching(str(self._path)):
            try:
                return self._server.read(key, stamp, part) if stamp else None
            except FileNotFoundError as error:
                raise InputError(
                    f"{self._path} listed `{key}`, but did not give it, so it has changed while it "
                    "was being read, or its server has failed. Open it again"
                ) from error

    def _stamp(self, file: str) -> tuple[Any, ...]:
        with _reaching(str(self._path)):
            return self._server.stamp(file.removeprefix(f"{self._path}/")) or ()

    def _open_array(self, name: str) -> Any:
        import zarr

        return zarr.open_array(self._store, path=name, mode="r")


def _remove(folder: Path, owner: int) -> None:
    if os.getpid() == owner:
        shutil.rmtree(folder, ignore_errors=True)
