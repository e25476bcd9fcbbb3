# A long metadata name made an object unreadable through HAProxy

Status: current.

**Found by** an independent model-run check (`long-metadata-name-through-proxy`). After a direct PUT with a metadata name of 245 characters, each GET and HEAD through the proxy got 502.

**Cause.** HAProxy stores the length of a header name in 8 bits, and no setting changes that.

**Fix.** The shipped configuration sends `X-Max-Header-Name-Length: 255`. A server then omits longer metadata headers, and counts them in `x-amz-missing-meta`, as S3 does for entries that no header can carry.
`skerry-copy` fails for an object with that header, so that a backup through the proxy loses no metadata silently.

**Rejected, not built.** Refusing such names would break programs that keep to the documented limit of 2 KiB, and would not help stored objects.

**Tests.** `TestProxyServesAnObjectWithALongMetadataName` and `TestCopyFailsForMetadataThatTheProxyOmits`.

**Cost.** Such an entry can be written and read only directly: HAProxy still refuses the PUT, with 400. Other copy tools may ignore `x-amz-missing-meta`.
