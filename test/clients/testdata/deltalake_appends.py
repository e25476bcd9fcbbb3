"""Append to one Delta table through every server at once. Arguments: BUCKET ENDPOINT..."""

import multiprocessing
import sys

import pyarrow
from deltalake import CommitProperties, DeltaTable, QueryBuilder, write_deltalake

BUCKET, *ENDPOINTS = sys.argv[1:]
TABLE_URI = f"s3://{BUCKET}/table"
APPENDS_PER_WRITER = 6
APPEND_COUNT = APPENDS_PER_WRITER * len(ENDPOINTS)


def build_storage_options(server_index):
    return {"AWS_ENDPOINT_URL": ENDPOINTS[server_index], "AWS_ALLOW_HTTP": "true"}


def append_row(row_id):
    write_deltalake(
        TABLE_URI,
        pyarrow.table({"id": [row_id]}),
        mode="append",
        storage_options=build_storage_options(row_id % len(ENDPOINTS)),
        # A commit can lose the race to each of the other appends once.
        commit_properties=CommitProperties(max_commit_retries=APPEND_COUNT),
    )


def main():
    append_row(0)
    with multiprocessing.get_context("spawn").Pool(len(ENDPOINTS)) as pool:
        pool.map(append_row, range(1, APPEND_COUNT + 1), chunksize=APPENDS_PER_WRITER)
    table = DeltaTable(TABLE_URI, storage_options=build_storage_options(0))
    rows = QueryBuilder().register("appended", table).execute("SELECT id FROM appended ORDER BY id")
    row_ids = pyarrow.table(rows.read_all())["id"].to_pylist()
    assert row_ids == list(range(APPEND_COUNT + 1)), f"row_ids={row_ids}"
    assert table.version() == APPEND_COUNT, f"version={table.version()}, expected {APPEND_COUNT}"


if __name__ == "__main__":
    main()
