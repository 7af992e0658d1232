"""Inputs at a URL, through fsspec. A Zarr store is read as it is used. Any other file is copied
whole to a temporary one, since its library reads only those."""

import hashlib
import os
import re
import shutil
import tempfile
import weakref
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ebbtide.errors import InputError
from ebbtide.files.reading import format_of, open_arrays, open_zarr
from ebbtide.files.versions import ZARR_HEADERS, Version

Opened = tuple[Mapping[Any, Any], Callable[[], None]]
#: What fsspec's file systems call the facts that change when an object is written.
STAMPS = "ETag", "etag", "generation", "mtime", "created", "Last-Modified"
REQUESTS_AT_ONCE = 16


def is_url(place: str | os.PathLike[str]) -> bool:
    return re.match(r"[a-zA-Z][a-zA-Z\d+.-]*://", os.fspath(place)) is not None


def open_url(url: str) -> tuple[Version, Opened]:
    if re.search(r"\?|://[^/]*:[^/]*@", url):
        raise InputError(
            "a URL of inputs may have no query or password, since results record it: give "
            "credentials in fsspec's configuration"
        )
    kind = _Store if format_of(Path(url)) == "zarr" else _Copy
    with _reaching(url):
        import fsspec

        version = kind(url, *fsspec.url_to_fs(url, use_listings_cache=False))
        return version, version.open()


@contextmanager
def _reaching(url: str) -> Iterator[None]:
    try:
        yield
    except InputError:
        raise
    except FileNotFoundError as error:
        raise InputError(f"{url} does not exist") from error
    except Exception as error:
        raise InputError(f"{url} cannot be read: {error}") from error


class _Remote(Version):
    def __init__(self, url: str) -> None:
        self._path, self._is_store = url, False
        self._headers, self._chunks, self._arrays, self._spent = {}, {}, {}, {}

    def of_array(self, name: str, reading: object) -> None:
        """Nothing says how fine a server's clock is, so its arrays are hashed every time."""


class _Copy(_Remote):
    def __init__(self, url: str, system: Any, at: str) -> None:
        super().__init__(url)
        self._copy = Path(tempfile.mkdtemp(prefix="ebbtide-"), Path(url).name)
        weakref.finalize(self, _remove, self._copy.parent, os.getpid())
        before = _stamp(system.info(at))
        system.get_file(at, str(self._copy))
        if _stamp(system.info(at)) != before:  # It may have come in several parts.
            raise self.refusal()
        with self._copy.open("rb") as file:
            self.name = hashlib.file_digest(file, "sha256").hexdigest()

    def open(self) -> Opened:
        try:
            arrays, let_go = open_arrays(self._copy)
        except InputError as error:
            raise InputError(str(error).replace(str(self._copy), str(self._path))) from error
        return arrays, let_go


class _Store(_Remote):
    def __init__(self, url: str, system: Any, at: str) -> None:
        super().__init__(url := url.rstrip("/"))
        self._system, self._root, self._is_store = system, at.rstrip("/"), True
        if not (listed := system.find(self._root, detail=True)):
            raise FileNotFoundError
        bare = [key for key, facts in listed.items() if facts.get("size") is None]
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:  # A web server lists only names.
            listed.update(zip(bare, pool.map(system.info, bare), strict=True))
        self._chunks = {url + key.removeprefix(self._root): _stamp(x) for key, x in listed.items()}

    def open(self) -> Opened:
        return open_zarr(self._path), lambda: None

    def require_unchanged(self, name: str, at: tuple[Any, ...] | None = None) -> None:
        headers = [f"{self._path}/{name}/{x}" for x in ZARR_HEADERS]
        with _reaching(str(self._path)), ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            files = [*(self._chunks.keys() & headers), *self._chunks_of(name, at)]
            if any(pool.map(self._has_changed, files)):
                raise self.refusal()

    def _has_changed(self, chunk: str) -> bool:
        try:
            now = _stamp(self._system.info(self._root + chunk.removeprefix(str(self._path))))
        except FileNotFoundError:
            now = ()
        return now != self._chunks.get(chunk, ())


def _stamp(facts: Mapping[str, Any]) -> tuple[Any, ...]:
    return facts.get("size"), next((str(facts[key]) for key in STAMPS if facts.get(key)), None)


def _remove(folder: Path, owner: int) -> None:
    if os.getpid() == owner:
        shutil.rmtree(folder, ignore_errors=True)
