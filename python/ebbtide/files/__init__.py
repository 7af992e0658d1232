"""Users' arrays: in dicts, in xarray datasets, and in `.npz`, NetCDF and Zarr files."""

from ebbtide.files.dataset import Dataset, Source
from ebbtide.files.reading import decoded, format_of
from ebbtide.files.writing import save_arrays, write_whole

__all__ = ["Dataset", "Source", "decoded", "format_of", "save_arrays", "write_whole"]
