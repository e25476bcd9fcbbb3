"""Writes a Zarr store, or reads it without credentials. Arguments: write|read URL"""

import importlib
import sys

# The environment of the type checker has neither package.
numpy = importlib.import_module("numpy")
zarr = importlib.import_module("zarr")

mode, url = sys.argv[1:]
expected = numpy.arange(40_000, dtype="int32").reshape(200, 200)
expected[:50] = 0  # Zarr stores no chunk that has only the fill value, so the reader also gets 404.
if mode == "write":
    group = zarr.open_group(url, mode="w-")
    group.create_array("genotypes", shape=expected.shape, chunks=(50, 50), dtype="int32")[:] = expected
else:
    group = zarr.open_group(url, mode="r", storage_options={"anon": True})
    assert list(group.array_keys()) == ["genotypes"]
    assert numpy.array_equal(group["genotypes"][:], expected)
