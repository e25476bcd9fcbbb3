# s3fs left objects after a successful rm

Status: current.

The independent model-run check `connectors` paused a gateway for 3.2 s during `fs.rm`, which returned normally and left up to 2,177 of 12,000 objects.
DeleteObjects reported `ServiceUnavailable` for single keys in a 200 response. That is valid S3, but botocore does not retry it, and s3fs never reads it.

Any server error of a key now fails the request with 503 (`TestDeleteObjectsFailsAsAWholeIfAKeyNeedsARetry`).
Cost: the client no longer learns which keys were deleted, and repeats them all. The audit line still lists each.
