"""Scenarios for lifecycle rules across key replacement, upgrade and rollback."""

import time

from cluster import Cluster, check_result, check_setup, wait_until
from host import build_commit
from s3 import Request, build_bucket_request, build_lifecycle_rule


def test_upgrade_disables_stored_rules(cluster: Cluster) -> None:
    """Rules that commit 071869f has stored must be readable and in force after an upgrade. The control's disabled rule has the size 0."""
    new_binary = cluster.binary
    for size_text, check in ("0", check_setup), ("", check_result):
        cluster.binary = build_commit(cluster, "071869f")
        cluster.start_cluster(4)
        expiration = "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
        rules = (
            f"<Rule><Status>Enabled</Status><Filter><Prefix>work/</Prefix></Filter>{expiration}</Rule>"
            f"<Rule><Status>Disabled</Status><Filter><ObjectSizeGreaterThan>{size_text}</ObjectSizeGreaterThan></Filter>{expiration}</Rule>"
        )
        cluster.put_object("work/first", b"data")
        cluster.require_success(build_bucket_request("PUT", "lifecycle", f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>"))
        check_setup(wait_until(lambda: cluster.get_object("work/first").status == 404, 45), "an expiry before the upgrade", "none")
        time.sleep(1)
        cluster.put_object("work/second", b"data")
        cluster.migrate_cluster(new_binary)
        is_deleted = wait_until(lambda: cluster.get_object("work/second").status == 404, 50)
        response = cluster.send_request(Request("GET", query={"lifecycle": ""}))
        check(is_deleted and response.is_success(), "an expiry and readable rules", f"is_deleted={is_deleted}, GET ?lifecycle: {response}")
        cluster.destroy_cluster()


def test_stopped_rule_is_announced(cluster: Cluster) -> None:
    """If x-amz-expiration announces a past date after the rule's key was revoked, the object must be deleted. The control revokes another key."""
    for is_author_revoked, check in (False, check_setup), (True, check_result):
        cluster.start_cluster(4)
        author, other = cluster.create_key(), cluster.create_key()
        cluster.require_success(build_lifecycle_rule(**author))
        output = cluster.require_command("key", "revoke", (author if is_author_revoked else other)["access_key"])
        time.sleep(4)
        announcement = cluster.put_object("work/file", b"data").headers.get("x-amz-expiration")
        is_deleted = wait_until(lambda: cluster.get_object("work/file").status == 404, 100)
        status = cluster.run_command("status", "--wait-healthy", "5s")
        rule_states = cluster.require_success(Request("GET", query={"lifecycle": ""})).find_all("Status")
        check(
            is_deleted or not announcement,
            "a deletion or no announcement",
            f"{announcement}; rules: {rule_states}; `key revoke`: {output!r}; `status --wait-healthy`: exit code {status.returncode}, {status.stdout[:900]!r}",
        )
        cluster.destroy_cluster()
