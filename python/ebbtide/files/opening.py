"""Files as xarray datasets whose numbers are those that a model would see."""

import os
from typing import TYPE_CHECKING, Any

from ebbtide.errors import InputError
from ebbtide.files.dataset import Dataset
from ebbtide.files.reading import File, ValidRange, is_npz, one_at_a_time
from ebbtide.files.values import FILLS, LIMITS, PACKING, UNCLEAR_FILL

if TYPE_CHECKING:
    import xarray

Path = str | os.PathLike[str]
APPLIED = {*PACKING, *FILLS, *LIMITS, UNCLEAR_FILL}


@one_at_a_time()
def open(paths: Path | list[Path], *, valid_range: ValidRange = None) -> "xarray.Dataset":
    """Opens a NetCDF or Zarr file, or joins several by their coordinates. Its arrays are unpacked,
    with NaN for all that is missing and no valid range left, so any arithmetic on them is safe.

    `valid_range` settles values outside a range that are no flags or marks: `"apply"` makes them
    NaN, and `"ignore"` keeps them. A dict says so for some arrays by name.
    """
    import xarray

    listed = [paths] if isinstance(paths, str | os.PathLike) else [*paths]
    files = [_opened(File(path, valid_range)) for path in listed]
    if not files:
        raise InputError("`eb.open` was given no files")
    if len(files) == 1:
        return files[0]
    how: Any = {"data_vars": "minimal", "coords": "minimal", "compat": "equals", "join": "exact"}
    try:
        joined: Any = xarray.combine_by_coords(files, combine_attrs="drop_conflicts", **how)
    except ValueError as error:
        raise InputError(
            f"these files cannot be joined by their coordinates: {error}. Open each with "
            "`eb.open`, and join them with `xarray.concat`"
        ) from error
    joined.set_close(lambda: [file.close() for file in files])
    return joined


def _opened(file: File) -> Any:
    import xarray

    dataset = Dataset(file)
    if is_npz(dataset.source):
        raise InputError(f"{dataset.path} names no axes: open it with `np.load`")
    source: Any = dataset.source
    variables = {name: _variable(dataset, name) for name in source.variables}
    plain = xarray.Dataset(variables, attrs=source.attrs).set_coords(list(source.coords))
    opened = xarray.decode_cf(plain, mask_and_scale=False, decode_timedelta=False)
    opened.encoding = source.encoding | {"source": dataset.path}
    opened.set_close(dataset.let_go)
    return opened


def _variable(dataset: Dataset, name: str) -> Any:
    import xarray

    from ebbtide.files.lazy import lazily

    stored = dataset.variables[name]
    if stored.dtype.kind not in "fiu":
        return stored
    is_whole = stored.dtype.kind != "f" and not APPLIED & stored.attrs.keys()

    def read(at: Any) -> Any:
        part = dataset.decoded(name, at)
        if is_whole and part.dtype.kind == "f":
            raise InputError(
                f"`{name}` has cells that were never written, and integers cannot be NaN: give it "
                f"a `missing_value`, or give {dataset.path} itself as the inputs"
            )
        return part

    is_plain = is_whole or (stored.dtype.kind == "f" and stored.attrs.keys().isdisjoint(PACKING))
    data = lazily(stored.shape, stored.dtype.newbyteorder("=") if is_plain else float, read)
    attrs = {key: x for key, x in stored.attrs.items() if key not in APPLIED}
    encoding = {key: x for key, x in stored.encoding.items() if key == "coordinates"}
    return xarray.Variable(stored.dims, data, attrs, encoding | {"source": dataset.path})
