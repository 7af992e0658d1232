"""One table of awkward arrays, through every call that takes an array. Each gives what a clean
array of the same numbers gives, or is refused for the reason that `eb.gradient` has."""

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb

AXES = {
    "time": pd.date_range("2024-01-01", periods=2, freq="6h"),
    "lat": [50.0, 51, 52],
    "lon": [0.0, 1, 2],
}
BACK = slice(None, None, -1)
CLEAN = xr.DataArray(60 * np.arange(1.0, 19).reshape(2, 3, 3), AXES)
GAPPY = CLEAN.where(CLEAN != 120)
PACKED = {"dtype": "i2", "scale_factor": 0.5, "add_offset": 30.0, "_FillValue": -9999}
TURNED = {"time": BACK, "lat": BACK}


def saved(path, array, **encoding):
    array.to_dataset(name="v").to_netcdf(path, encoding={"v": encoding})
    return path


def packed(at):
    return saved(at / "packed.nc", GAPPY, **PACKED)


def flagged(at):
    return saved(at / "flagged.nc", GAPPY.fillna(-999).assign_attrs(valid_range=[0.0, 2000.0]))


def halves(at):
    return [saved(at / f"{n}.nc", CLEAN[[n]].isel(lat=BACK), **PACKED) for n in (1, 0)]


def chunked(at):
    pytest.importorskip("dask")
    return eb.open(halves(at)).v.chunk({"lat": 1}) + 0


def of_zarr(at):
    stored = zarr.create_array(at / "v.zarr", data=(2 * CLEAN.values).astype("i2"))
    stored.attrs["scale_factor"] = 0.5
    return stored


def minutes():
    return (CLEAN.values // 60).astype(int).astype("m8[m]")


#: How to make each, and what it stands for, or else words of its refusal.
ARRAYS = {
    "plain": (lambda at: CLEAN.values, CLEAN),
    "lists": (lambda at: CLEAN.values.tolist(), CLEAN),
    "big-endian": (lambda at: np.asfortranarray(CLEAN.values, ">f4"), CLEAN),
    "masked": (lambda at: np.ma.masked_equal(CLEAN.values, 120), GAPPY),
    "a list of masked": (lambda at: [*np.ma.masked_equal(CLEAN.values, 120)], GAPPY),
    "packed": (lambda at: xr.open_dataset(packed(at), mask_and_scale=False).v, GAPPY),
    "lazy": (lambda at: xr.open_dataset(packed(at)).v, GAPPY),
    "undecoded": (lambda at: xr.open_dataset(saved(at / "a.nc", CLEAN), decode_cf=False).v, CLEAN),
    "of netCDF4": (lambda at: netCDF4.Dataset(packed(at))["v"], GAPPY),
    "flagged": (lambda at: xr.load_dataset(flagged(at)).v, GAPPY),
    "opened": (lambda at: eb.open(flagged(at)).v, GAPPY),
    "joined": (lambda at: eb.open(halves(at)).v, CLEAN),
    "chunked": (chunked, CLEAN),
    "durations": (lambda at: minutes(), CLEAN),
    "named durations": (lambda at: CLEAN.copy(data=minutes()).isel(TURNED), CLEAN),
    "dates": (lambda at: np.datetime64("1970-01-01") + minutes(), CLEAN),
    "flipped": (lambda at: CLEAN.isel(TURNED), CLEAN),
    "transposed": (lambda at: CLEAN.transpose("time", "lon", "lat"), CLEAN),
    "both": (lambda at: CLEAN.isel(lon=BACK).T, CLEAN),
    "a variable": (lambda at: CLEAN.variable.T, CLEAN),
    "packed, of Zarr": (of_zarr, "has a `scale_factor`"),
    "scaled flags": (lambda at: xr.load_dataset(flagged(at)).v / 2, "bears a valid range"),
    "elsewhere": (lambda at: CLEAN.assign_coords(lat=CLEAN.lat + 5), "their coordinate `lat`"),
    "complex": (lambda at: CLEAN.values + 1j, "must hold real numbers"),
}
INPUTS = {"k": 0 * CLEAN + 2000, "v": 0 * CLEAN + 1}


def model(comm, inputs):
    k, v = inputs["k"][...], np.nan_to_num(inputs["v"][...], nan=7.0)
    eb.record("copy", k)
    eb.add_residuals(k + v)


class Calls:
    def __init__(self, cluster, logbook):
        self._run = {"wrt": "k", "cluster": cluster, "interpret": True, "progress": False}
        self._lin = eb.linearize(model, INPUTS, **self._run)
        self._objective = eb.value_and_gradient(model, INPUTS, **self._run)
        self._logbook = logbook

    def _fit(self, **settings):
        settings |= {"iterations": 1, "logbook": self._logbook}
        return eb.calibrate(model, INPUTS, **settings, **self._run).fields["k"]

    def gradient(self, x):
        return eb.gradient(model, INPUTS | {"v": x}, **self._run).gradient["k"]

    def submit(self, x):
        return eb.submit(model, INPUTS | {"v": x}, **self._run).result(False).gradient["k"]

    def at(self, x):
        return self._lin.at({"v": x}).vjp({"misfit": 1.0})["k"]

    def data(self, x):
        return self._objective({}, data={"v": x})[1]["k"]

    def jax(self, x):
        import jax

        f = eb.jax.function(model, INPUTS, **self._run)
        return jax.grad(lambda k: f({"k": k, "v": x})["misfit"])(INPUTS["k"].values)

    def torch(self, x):
        k = pytest.importorskip("torch").tensor(INPUTS["k"].values, requires_grad=True)
        eb.torch.function(model, INPUTS, **self._run)({"k": k, "v": x})["misfit"].backward()
        return k.grad.numpy()

    def values(self, x):
        return self._objective({"k": x})[1]["k"]

    def jvp(self, x):
        return self._lin.jvp({"k": x})["copy"]

    def hvp(self, x):
        return self._lin.hvp({"k": x})["k"]

    def gauss_newton(self, x):
        return self._lin.gauss_newton({"k": x})["k"]

    def vjp(self, x):
        return self._lin.vjp({"copy": x})["k"]

    def bounds(self, x):
        return self._fit(bounds=(x, None), scale=5000)

    def prior_mean(self, x):
        return self._fit(prior_mean=x, prior_sigma=1)

    def prior_sigma(self, x):
        return self._fit(prior_sigma=x)

    def scale(self, x):
        return self._fit(scale=x)

    def mask(self, x):
        return eb.value_and_gradient(model, INPUTS, mask=x, **self._run).free["k"]


AS_INPUTS = "gradient", "submit", "at", "data", "jax", "torch"


@pytest.fixture(scope="module")
def calls(cluster, tmp_path_factory):
    return Calls(cluster, tmp_path_factory.mktemp("logbook"))


def outcome(call, array):
    try:
        return np.asarray(call(array))
    except eb.Error as error:
        return str(error)


@pytest.mark.parametrize("name", [name for name in vars(Calls) if not name.startswith("_")])
def test_every_call_reads_every_array_alike(calls, name, tmp_path_factory, subtests):
    call = getattr(calls, name)
    clean, gappy = (outcome(call, x.values) for x in (CLEAN, GAPPY))
    assert clean.shape == CLEAN.shape and not np.array_equal(clean, gappy)
    if name in AS_INPUTS:
        assert_array_equal([clean, gappy], [2000 + CLEAN, 2000 + GAPPY.fillna(7)])
    elif name != "mask":
        assert np.unique(clean).size == clean.size, "or it would hide a wrong layout"
    for kind, (make, meant) in ARRAYS.items():
        with subtests.test(kind):
            found = outcome(call, make(tmp_path_factory.mktemp("array")))
            if isinstance(meant, str):
                assert meant in str(found)
            else:
                assert_array_equal(found, clean if meant is CLEAN else gappy)


RUN = {"wrt": "k", "interpret": True, "progress": False}


def test_other_units_are_refused_where_they_would_mislead(cluster):
    def careful(comm, inputs):
        eb.add_misfit(inputs["k"] * inputs["v"] * {"Pa": 1, "hPa": 100}[inputs["v"].units])

    def stated(units):
        return CLEAN.assign_attrs(units=units)

    inputs = {"k": stated("m"), "v": stated("Pa")}
    objective = eb.value_and_gradient(careful, inputs, mask=stated("cm"), cluster=cluster, **RUN)
    lin = eb.linearize(careful, inputs, cluster=cluster, **RUN)
    for call in lambda x: objective({}, data=x), lin.at:
        call({"v": stated("Pa")})
        with pytest.raises(eb.InputError, match="as `Pa`, and what is given for it is in `hPa`"):
            call({"v": stated("hPa")})
    assert objective({"k": stated("metres")})[0] == objective({})[0]
    with pytest.raises(eb.InputError, match="it is in `cm`, and `k` is in `m`"):
        eb.calibrate(careful, inputs, prior_sigma=stated("cm"), cluster=cluster, **RUN)


def test_times_are_counted_as_the_input_that_they_stand_for(cluster, tmp_path):
    def total(comm, inputs):
        eb.add_misfit(inputs["k"] * (inputs["when"] + inputs["lag"]))

    when = "n", [0.0], {"units": "hours since 2024-01-01 12:00 UTC+1"}
    inputs = xr.Dataset({"k": 1.0, "when": when, "lag": ("n", [0.0], {"units": "hours"})})
    inputs.to_netcdf(tmp_path / "a.nc")
    objective = eb.value_and_gradient(total, tmp_path / "a.nc", cluster=cluster, **RUN)
    for data in [
        {"when": np.array(["2024-01-01T14"], "M8[h]")},
        {"when": xr.DataArray([840], dims="n", attrs={"units": "minutes since 2024-01-01"})},
        {"lag": np.array([180], "m8[m]")},
    ]:
        assert objective({}, data=data)[0] == 3


def test_dates_match_the_times_of_a_file_that_is_given_by_its_path(cluster, tmp_path):
    xr.Dataset(INPUTS).to_netcdf(tmp_path / "a.nc")
    lin = eb.linearize(model, tmp_path / "a.nc", cluster=cluster, **RUN)
    assert_array_equal(lin.jvp({"k": CLEAN.isel(TURNED)})["copy"], CLEAN)
    assert_array_equal(lin.vjp({"copy": CLEAN.isel(TURNED)})["k"], CLEAN)
    with pytest.raises(eb.InputError, match="their coordinate `time`"):
        lin.jvp({"k": CLEAN.assign_coords(time=AXES["time"] + pd.Timedelta("1h"))})


def test_weights_are_matched_whatever_their_rows_are_called(cluster):
    def lake(comm, inputs):
        def step(level, n):
            eb.record("level", level := level + inputs["k"])
            return level

        eb.add_misfit(eb.time_loop(step, eb.zeros((3, 3)), 2))

    lin = eb.linearize(lake, {"k": CLEAN.isel(time=0, drop=True)}, cluster=cluster, **RUN)
    falling = CLEAN.isel(lat=BACK)
    for weights in CLEAN, falling, falling.T, falling.rename(lat="latitude", time="step"):
        assert_array_equal(lin.vjp({"level": weights})["k"], CLEAN[0] + 2 * CLEAN[1])
    with pytest.raises(eb.InputError, match="`sortby`"):
        lin.vjp({"level": CLEAN.isel(time=BACK)})


def test_a_field_may_fill_a_gap_of_the_first_values(cluster):
    def basin(comm, inputs):
        eb.add_misfit(np.nan_to_num(inputs["k"][...], nan=10.0))

    objective = eb.value_and_gradient(basin, {"k": [1, np.nan]}, cluster=cluster, **RUN)
    assert objective({"k": [1, 2]})[0] == 3


def test_smoothing_and_refusals_count_axes_as_the_input_is_stored(cluster, tmp_path):
    def heating(comm, inputs):
        eb.add_residuals((inputs["v"] == 300) * (inputs["k"] - 1))

    inputs = xr.Dataset({"k": 0 * CLEAN, "v": CLEAN}).isel(lat=BACK).transpose("lat", "lon", "time")
    options = {"iterations": 1, "logbook": tmp_path, "cluster": cluster, **RUN}
    best = eb.calibrate(heating, inputs, prior_sigma=1, smoothing=(0, 0, 2), **options)
    assert np.argwhere(best.fields["k"].values).tolist() == [[1, 1, 0], [1, 1, 1]]
    inputs["k"][0, 2, 1] = 9
    with pytest.raises(eb.InputError, match=r"`k\[0, 2, 1\]` has 9"):
        eb.calibrate(heating, inputs, bounds=(-1, 1), **options)
