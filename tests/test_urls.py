"""Inputs at a URL, from a real S3-compatible server and a web server on loopback."""

import json
import os
import pickle
import socket
import subprocess
import threading
import urllib.request
from contextlib import suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
import xarray as xr
from harness import ask, eventually
from manual import program, skip
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset

SEA = xr.Dataset(
    {"k": (("lat", "lon"), np.arange(6.0).reshape(2, 3)), "unread": ("n", np.ones(4))},
    {"lat": [51.0, 50], "lon": [0.0, 1, 2]},
)
MODEL = "import ebbtide as eb\ndef squares(comm, inputs): eb.add_misfit(inputs['k'][...] ** 2)"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as held:
        return held.getsockname()[1]


def start_server(folder):
    """Another program may take the port first, and the server then ends."""
    address = f"127.0.0.1:{free_port()}"
    settings = {"ROOT_USER": "tester", "ROOT_PASSWORD": "a-password", "UPDATE": "off"}
    settings |= {"BROWSER": "off", "CI_CD": "on"}
    server = subprocess.Popen(
        [
            program("minio"),
            "server",
            "--quiet",
            "-S",
            folder,
            "--address",
            address,
            folder / "data",
        ],
        env=os.environ | {f"MINIO_{name}": x for name, x in settings.items()},
    )

    def has_settled():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), direct.open(f"http://{address}/minio/health/cluster", timeout=60):
            return True
        return server.poll() is not None

    eventually(has_settled, "the server's start")
    return server, f"http://{address}"


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    try:
        import s3fs
    except ImportError:
        skip("s3fs is not installed")
    starts = (start_server(tmp_path_factory.mktemp("s3")) for _ in range(3))
    server, address = next(x for x in starts if x[0].poll() is None)
    settings = {"ACCESS_KEY_ID": "tester", "SECRET_ACCESS_KEY": "a-password"}
    settings |= {"ENDPOINT_URL": address, "EC2_METADATA_DISABLED": "true"}
    try:
        with pytest.MonkeyPatch.context() as patch:
            for name, value in settings.items():
                patch.setenv(f"AWS_{name}", value)
            patch.setenv("no_proxy", "127.0.0.1")
            system = s3fs.S3FileSystem(use_listings_cache=False)
            system.mkdir("sea")
            yield system
    finally:
        server.kill()
        server.wait()


def upload(bucket, folder, name, sea=SEA):
    url = f"s3://sea/{folder.name}/{name}"
    if name.endswith(".zarr"):
        sea.to_zarr(url, mode="w", consolidated=False, zarr_format=2 if "2" in name else 3)
        return url
    if name.endswith(".nc"):
        sea.to_netcdf(folder / name)
    else:
        np.savez(folder / name, k=sea.k)
    bucket.put_file(str(folder / name), url)
    return url


@pytest.mark.parametrize("name", ["a.nc", "a.npz", "a.zarr", "2.zarr"])
def test_a_url_gives_the_gradient_of_its_file(bucket, tmp_path, store, name):
    url, out = upload(bucket, tmp_path, name), tmp_path / "out.npz"
    (tmp_path / "model.py").write_text(MODEL)
    model = f"{tmp_path}/model.py:squares"
    ask("gradient", model, url, "--interpret", ranks=1, wrt="k", out=out, dir=store)
    with np.load(out) as saved:
        assert_array_equal(saved["gradient_k"], 2 * SEA.k)
        assert json.loads(saved["provenance"].item())["inputs"] == url
    result = eb.gradient(model, url, wrt="k", interpret=True, dir=store, progress=False)
    assert_array_equal(result.gradient["k"], 2 * SEA.k)


def test_files_at_urls_are_joined_and_pickled(bucket, tmp_path):
    urls = [
        upload(bucket, tmp_path, x, SEA.isel(lat=[n])) for n, x in enumerate(["a.nc", "b.zarr"])
    ]
    # Two lone rows cannot show that they are neighbours.
    joined = eb.open(urls, allow_gaps=True)
    assert pickle.loads(pickle.dumps(joined)).equals(SEA.sortby("lat"))


def test_a_store_is_read_as_it_is_used_and_in_one_version(bucket, tmp_path):
    url = upload(bucket, tmp_path, "a.zarr")
    before = Dataset(url)
    (SEA.unread + 1).to_zarr(url, mode="r+", consolidated=False)
    assert_array_equal(before["k"], SEA.k[::-1])
    with pytest.raises(eb.InputError, match="has changed while it was being read"):
        before["unread"]
    assert_array_equal(Dataset(url)["unread"], SEA.unread + 1)


@pytest.mark.parametrize(
    ("url", "cause"),
    [
        ("s3://sea/absent.nc", "s3://sea/absent.nc does not exist"),
        ("s3://sea/absent.zarr", "s3://sea/absent.zarr does not exist"),
        ("s3://sea/text.nc", "s3://sea/text.nc cannot be read"),
        ("s3://tester:a-password@sea/a.nc", "no query or password"),
        ("unheard://sea/a.nc", "cannot be read: Protocol not known"),
    ],
)
def test_what_cannot_be_read_is_refused_by_its_url(bucket, url, cause):
    bucket.pipe("sea/text.nc", b"no NetCDF")
    with pytest.raises(eb.InputError, match=cause):
        eb.open(url)


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler, bind_and_activate=False) as server:
        server.request_queue_size = 128
        server.server_bind()
        server.server_activate()
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("version", [2, 3])
def test_a_store_on_a_web_server_is_refused_only_if_it_has_changed(site, tmp_path, version):
    chunks = {"k": {"chunks": (1, 2)}}
    SEA.to_zarr(tmp_path / "a.zarr", consolidated=False, zarr_format=version, encoding=chunks)
    opened = eb.open(f"{site}/a.zarr")
    assert_array_equal(opened.k, SEA.k)
    for file in (tmp_path / "a.zarr/unread").rglob("0"):
        os.utime(file, (0, 0))
    with pytest.raises(eb.InputError, match="has changed while it was being read"):
        opened.unread.load()


@pytest.mark.parametrize("spelling", ["s3://", "s3a://", "mapper"])
def test_a_store_may_be_saved_over_itself(bucket, tmp_path, spelling):
    opened = eb.open(url := upload(bucket, tmp_path, "a.zarr"))
    target = bucket.get_mapper(url) if spelling == "mapper" else url.replace("s3://", spelling)
    opened.assign(k=2 * opened.k).to_zarr(target, mode="w", consolidated=False)
    assert eb.open(url).equals(SEA.assign(k=2 * SEA.k))


def test_and_a_region_at_a_time(bucket, tmp_path):
    opened = eb.open(url := upload(bucket, tmp_path, "a.zarr"))
    for region in ({"n": slice(n, n + 2)} for n in (0, 2)):
        (opened[["unread"]].isel(region) + 1).to_zarr(url, region=region, consolidated=False)
    assert_array_equal(eb.open(url).unread, SEA.unread + 1)


def test_a_store_is_listed_each_time_that_it_is_opened(bucket, tmp_path):
    url = upload(bucket, tmp_path, "a.zarr")
    assert sorted(eb.open(url)) == ["k", "unread"]
    for file in bucket.find(f"{url}/k"):
        bucket.pipe(file.replace(".zarr/k/", ".zarr/tide/"), bucket.cat(file))
    assert_array_equal(eb.open(url).tide, SEA.k)
