"""What is asked of the server behind a URL. Importing this imports fsspec."""

import hashlib
import io
import os
import time
from concurrent.futures import ThreadPoolExecutor
from html.parser import HTMLParser
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple
from urllib.parse import quote, unquote, urljoin

import fsspec

#: What fsspec's file systems call the facts that change when an object is written.
STAMPS = "ETag", "etag", "generation", "mtime", "created", "LastModified"
#: The headers of Zarr 2. Apache and nginx serve such files, but do not list them.
HIDDEN = ".zgroup", ".zarray", ".zattrs"
REQUESTS_AT_ONCE = 16
#: A transfer may take any time, so long as some of it comes within so many seconds.
SILENCE = 300.0


class Stamp(NamedTuple):
    size: int | None
    #: It is another once the file has been written.
    mark: str


class ChangedError(Exception):
    pass


def server_of(url: str) -> "Server":
    system, root = fsspec.url_to_fs(url, use_listings_cache=False)
    kind = WebServer if url.lower().startswith(("http://", "https://")) else Server
    return kind(system, root.rstrip("/"))


class Server:
    """A *key* is the path of a file within the URL's folder. The URL's own file has the key ""."""

    def __init__(self, system: Any, root: str) -> None:
        self._system, self._root = system, root

    def is_folder(self) -> bool:
        return bool(self._system.info(self._root)["type"] == "directory")

    def listing(self) -> dict[str, Stamp]:
        found = self._system.find(self._root, detail=True)
        found = {path: x for path, x in found.items() if not path.endswith("/")}  # folders' marks
        # A listing may have a date in finer digits than a file's own answer has.
        undated = {path: x | {"LastModified": None} for path, x in found.items()}
        listed = {path.removeprefix(f"{self._root}/"): _stamp(x) for path, x in undated.items()}
        bare = [key for key, x in listed.items() if x.size is None or not x.mark]
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            facts = pool.map(self._system.info, map(self._path, bare))
            return listed | dict(zip(bare, map(_stamp, facts), strict=True))

    def stamp(self, key: str) -> Stamp | None:
        """None if there is no such file."""
        try:
            return _stamp(self._system.info(self._path(key)))
        except FileNotFoundError:
            return None

    def read(self, key: str, stamp: Stamp, part: slice) -> bytes:
        """The caller asks afterwards whether the file still has its stamp."""
        cells = range(stamp.size or 0)[part]
        ends = (None, None) if part == slice(None) else (cells.start, cells.stop)
        found = bytes(self._system.cat_file(self._path(key), start=ends[0], end=ends[1]))
        if stamp.size is not None and len(found) != len(cells):
            raise ChangedError
        return found

    def copy(self, to: Path) -> None:
        before = self.stamp("")
        self._system.get_file(self._root, os.fspath(to))
        if self.stamp("") != before:  # It may have come in several parts.
            raise ChangedError

    def _path(self, key: str) -> str:
        return f"{self._root}/{key}" if key else self._root


def _stamp(facts: dict[str, Any]) -> Stamp:
    """rclone quotes a tag in a file's own answer, and not in a listing."""
    marks = (str(facts.get(key) or "").strip('"') for key in STAMPS)
    return Stamp(facts.get("size"), next(filter(None, marks), ""))


class WebServer(Server):
    """It has fsspec's session and settings, but asks by itself. fsspec calls any failure a
    missing file, takes any link for a name, and does not show the headers of what it reads."""

    def is_folder(self) -> bool:
        try:
            answer = self._ask("HEAD", self._root)
        except FileNotFoundError:
            return bool(self._ask("GET", f"{self._root}/"))
        except OSError:  # Some answer only a GET, which says what else is wrong.
            return False
        return bool(answer.url.path.endswith("/") or answer.content_type == "text/html")

    def listing(self) -> dict[str, Stamp]:
        folders, files = [""], []
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            while folders:
                keys = [key for each in pool.map(self._keys_in, folders) for key in each]
                folders = [key for key in keys if key.endswith("/")]
                files += [key for key in keys if not key.endswith("/")]
            facts = [*pool.map(self._facts, files)]
        if any(is_new for _, is_new in facts):
            # Dates, and some servers' tags, are of whole seconds. They show any change after this.
            time.sleep(1)
        return {key: stamp for key, (stamp, _) in zip(files, facts, strict=True)}

    def stamp(self, key: str) -> Stamp | None:
        try:
            return self._facts(key)[0]
        except FileNotFoundError:
            return None

    def read(self, key: str, stamp: Stamp, part: slice) -> bytes:
        cells, body = range(stamp.size or 0)[part], io.BytesIO()
        is_part = 0 < len(cells) < (stamp.size or 0) and not stamp.mark.startswith("sha256")
        asked = {"Range": f"bytes={cells.start}-{cells.stop - 1}"} if is_part else {}
        answer = self._ask("GET", self._path(key), body, asked)
        found = body.getvalue()
        is_whole = answer.status != 206
        size = len(found) if is_whole else int(answer.headers["Content-Range"].rpartition("/")[2])
        if (_mark(answer) or _digest(found)) != stamp.mark or stamp.size not in (None, size):
            raise ChangedError
        return found[part] if is_whole else found

    def copy(self, to: Path) -> None:
        with to.open("wb") as file:
            mark = _mark(self._ask("GET", self._root, file))
        if mark and mark != _mark(self._ask("GET", self._root)):  # It was written over in place.
            raise ChangedError

    def _path(self, key: str) -> str:
        return super()._path(quote(key))

    def _keys_in(self, folder: str) -> list[str]:
        base = str(self._ask("GET", f"{self._root}/{quote(folder)}", page := io.BytesIO()).url)
        (links := _Links()).feed(page.getvalue().decode(errors="replace"))
        targets = {urljoin(base, x) for x in links.found if "?" not in x and "#" not in x}
        inside = unquote(base).rstrip("/") + "/"
        names = [x.removeprefix(inside) for x in map(unquote, targets) if x.startswith(inside)]
        names = [x for x in names if x and "/" not in x[:-1]]
        if folder.count("/") < 2 and {"zarr.json", *HIDDEN}.isdisjoint(names):
            names += self._hidden_in(folder)
        return sorted({folder + x for x in names})

    def _hidden_in(self, folder: str) -> list[str]:
        found = [name for name in HIDDEN if self.stamp(folder + name)]
        if found == [".zattrs"]:
            raise OSError(f"the server gives `{folder}.zattrs`, but no header beside it")
        return found

    def _facts(self, key: str) -> tuple[Stamp, bool]:
        """Its stamp, and whether its date is the present second. If the server gives neither a tag
        nor a date, only the contents show a change."""
        answer = self._ask("HEAD", self._path(key))
        if not (mark := _mark(answer)):
            self._ask("GET", self._path(key), body := io.BytesIO())
            return Stamp(body.tell(), _digest(body.getvalue())), False
        written = answer.headers.get("Last-Modified")
        is_new = written and answer.headers.get("Date", written) == written
        return Stamp(answer.content_length, mark), bool(is_new)

    def _ask(self, method: str, url: str, body: BinaryIO | None = None, headers: Any = None) -> Any:
        import aiohttp

        system = self._system
        how = {"timeout": aiohttp.ClientTimeout(None, sock_connect=SILENCE, sock_read=SILENCE)}
        how |= system.kwargs | {"allow_redirects": True}
        # A server gives compressed contents another tag.
        own = {"Accept-Encoding": "identity"} | (headers or {})
        how["headers"] = system.kwargs.get("headers", {}) | own

        async def ask() -> Any:
            session = await system.set_session()
            try:
                async with session.request(method, system.encode_url(url), **how) as answer:
                    if not answer.ok:
                        kind = FileNotFoundError if answer.status in (404, 410) else OSError
                        raise kind(f"the server answers {answer.status} {answer.reason} for {url}")
                    while body is not None and (piece := await answer.content.readany()):
                        body.write(piece)
                    return answer
            except TimeoutError as error:
                raise OSError("the server has been silent for too long") from error

        return fsspec.asyn.sync(system.loop, ask)


def _mark(answer: Any) -> str:
    """Apache calls a tag weak for the first second."""
    tag, date = (answer.headers.get(name, "") for name in ("ETag", "Last-Modified"))
    return f"{tag.removeprefix('W/')} {date}".strip()


def _digest(contents: bytes) -> str:
    return f"sha256 {hashlib.sha256(contents).hexdigest()}"


class _Links(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.found: list[str] = []

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.found += [x for name, x in attrs if (tag, name) == ("a", "href") and x]
