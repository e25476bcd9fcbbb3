"""A scenario for path-style requests with a load balancer's host name."""

from cluster import Cluster, check_result, check_setup
from s3 import Request


def test_proxy_name_is_taken_for_bucket(cluster: Cluster) -> None:
    """A path-style GET for the host s3.example.test must work, as s3 is no valid bucket name. In the control, that host is the domain itself."""
    for domain, check in ("s3.example.test", check_setup), ("example.test", check_result):
        cluster.start_cluster(4, extra_config=f"s3:\n  domains: [{domain}]\n")
        cluster.put_object("manifest", b"data")
        response = cluster.send_request(Request("GET", "manifest", headers={"host": "s3.example.test"}))
        check(response.body == b"data", f"the object with domain={domain}", response)
        cluster.destroy_cluster()
