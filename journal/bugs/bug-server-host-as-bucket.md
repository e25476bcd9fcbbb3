# A server took its own name for a bucket

Status: current.

The independent model-run check `connectors` used the host `node.storage.test` with `s3.domains: [storage.test]`. Path-style requests got 404,
and health checks 403, because every name under a domain counted as a bucket.

The layout's host names are now path-style (`TestServerHostNamesNoBucket`). Refusing the configuration would have stopped such servers at an upgrade.
The check `requests` found the same with a load balancer at `s3.DOMAIN`, so a name that is too short for a bucket is path-style too.
Cost: a bucket with a server's name has no virtual host.
