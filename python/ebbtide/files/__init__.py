"""Users' arrays: in dicts, in xarray datasets, and in `.npz`, NetCDF and Zarr files."""

from ebbtide.files.dataset import Dataset, Source
from ebbtide.files.reading import format_of
from ebbtide.files.values import decoded
from ebbtide.files.writing import save_arrays, spare, write_whole

__all__ = ["Dataset", "Source", "decoded", "format_of", "save_arrays", "spare", "write_whole"]
