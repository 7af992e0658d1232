"""Users' arrays: in dicts, in xarray datasets, and in `.npz`, NetCDF and Zarr files."""

from ebbtide.files.dataset import Dataset, Outline, Source
from ebbtide.files.reading import format_of
from ebbtide.files.sparing import save_result
from ebbtide.files.values import decoded
from ebbtide.files.writing import save_arrays, write_whole

__all__ = [
    "Dataset",
    "Outline",
    "Source",
    "decoded",
    "format_of",
    "save_arrays",
    "save_result",
    "write_whole",
]
