"""Writes, copies, reads and deletes a file with PyArrow. Arguments: BUCKET ENDPOINT..."""

import os
import sys

from pyarrow import fs

bucket, endpoint = sys.argv[1:3]
filesystem = fs.S3FileSystem(
    endpoint_override=endpoint,
    access_key=os.environ["AWS_ACCESS_KEY_ID"],
    secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    region=os.environ["AWS_REGION"],
    tls_ca_file_path=os.environ.get("AWS_CA_BUNDLE"),
)
for size in 1000, 11 << 20:
    data = os.urandom(size)
    with filesystem.open_output_stream(f"{bucket}/directory/source") as output:
        output.write(data)
    filesystem.copy_file(f"{bucket}/directory/source", f"{bucket}/directory/copy")
    with filesystem.open_input_file(f"{bucket}/directory/copy") as copy:
        assert copy.read() == data
filesystem.delete_dir(f"{bucket}/directory")
assert filesystem.get_file_info(fs.FileSelector(bucket, recursive=True)) == []
