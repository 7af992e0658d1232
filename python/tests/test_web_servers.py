"""Stores and files on web servers that fail, change, or list folders in their own ways."""

import io
import os
import threading
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import servers

RAIN = np.arange(1.0, 13).reshape(3, 4)


class Handler(SimpleHTTPRequestHandler):
    """Its listings are Apache's."""

    def log_message(self, *_):
        pass

    def send_head(self):
        if status := self.server.failures.get((self.command, self.path)):
            return self.send_error(status)
        return super().send_head()

    def send_header(self, name, text):
        if name != "Last-Modified" or self.server.has_dates:
            super().send_header(name, text)

    def list_directory(self, path):
        links = [
            "?C=N;O=D",
            "../",
            "/",
            *(quote(x.name) + "/" * x.is_dir() for x in os.scandir(path) if x.name[0] != "."),
        ]
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        return io.BytesIO("".join(f'<a href="{x}">{x}</a>' for x in links).encode())

    def copyfile(self, source, to):
        for part in np.array_split(np.frombuffer(source.read(), np.uint8), self.server.parts):
            to.write(part)
            time.sleep(self.server.pause)


class Site(ThreadingHTTPServer):
    request_queue_size, has_dates, parts, pause = 128, True, 1, 0

    def handle_error(self, *_):
        pass


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    monkeypatch.chdir(tmp_path)
    with Site(("127.0.0.1", 0), partial(Handler, directory=tmp_path)) as server:
        server.failures, server.url = {}, f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def store(path="a.zarr", name="rain", values=RAIN, **how):
    how = {"chunks": (1, 4), "compressors": None, "dimension_names": "ab", "overwrite": True} | how
    zarr.open_group(path).create_array(name, shape=values.shape, dtype=float, **how)[:] = values


@pytest.mark.parametrize(
    ("path", "name", "how"),
    [("a.zarr", "sea level é", {}), ("no ending", "rain", {"shards": (3, 4)})],
)
def test_a_store_has_the_arrays_of_its_folder(site, path, name, how):
    store(path, name, **how)
    opened = eb.open(f"{site.url}/{quote(path)}")
    assert [*opened] == [name]
    assert_array_equal(opened[name][1], RAIN[1])


def test_and_so_has_one_whose_headers_are_hidden(site):
    (sea := xr.Dataset({"rain": (("a", "b"), RAIN)})).to_zarr("a.zarr", zarr_format=2)
    assert eb.open(f"{site.url}/a.zarr").equals(sea)
    site.failures["HEAD", "/a.zarr/rain/.zarray"] = 404
    with pytest.raises(eb.InputError, match="no header beside it"):
        eb.open(f"{site.url}/a.zarr")


@pytest.mark.parametrize("file", ["c/1/0", "zarr.json"])
@pytest.mark.parametrize(("status", "cause"), [(404, "did not give it"), (503, "503")])
def test_a_listed_file_that_does_not_come_is_no_fill_value(site, file, status, cause):
    store()
    site.failures["GET", f"/a.zarr/rain/{file}"] = status
    with pytest.raises(eb.InputError, match=cause):
        eb.open(f"{site.url}/a.zarr").load()


@pytest.mark.parametrize("has_dates", [True, False])
def test_a_store_that_is_written_again_at_once_and_at_the_same_sizes_is_refused(site, has_dates):
    site.has_dates = has_dates
    store()
    opened = eb.open(f"{site.url}/a.zarr")
    assert_array_equal(opened.rain[0], RAIN[0])
    zarr.open_array("a.zarr/rain")[1] = 7.0
    with pytest.raises(eb.InputError, match="has changed while"):
        opened.load()


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize("status", [401, 403, 503])
def test_a_servers_answer_is_reported(site, name, status):
    site.failures = {(method, f"/{name}"): status for method in ("GET", "HEAD")}
    with pytest.raises(eb.InputError, match=f"answers {status}"):
        eb.open(f"{site.url}/{name}")
    with pytest.raises(eb.InputError, match="does not exist"):
        eb.open(f"{site.url}/other-{name}")


def test_only_silence_ends_a_download(site, monkeypatch):
    import aiohttp

    xr.Dataset({"rain": (("a", "b"), RAIN)}).to_netcdf("rain")
    monkeypatch.setattr(aiohttp.client, "DEFAULT_TIMEOUT", aiohttp.ClientTimeout(0.1))
    site.parts, site.pause = 3, 0.2
    assert_array_equal(eb.open(f"{site.url}/rain").rain, RAIN)
    monkeypatch.setattr(servers, "SILENCE", 0.05)
    site.pause = 60
    with pytest.raises(eb.InputError, match="silent for too long"):
        eb.open(f"{site.url}/rain")


def test_a_tag_is_the_same_with_or_without_its_quotes():
    quoted, bare, other = (servers._stamp({"size": 1, "ETag": x}) for x in ('"a"', "a", "b"))
    assert quoted == bare != other
