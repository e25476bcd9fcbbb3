"""Scenarios for the stored position of a lifecycle scan."""

import signal
import time

from cluster import Cluster, check_result, check_setup, map_concurrently, wait_until
from s3 import build_bucket_request

RULES = (
    "<LifecycleConfiguration>"
    "<Rule><ID>a</ID><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>"
    "<Rule><ID>b</ID><Status>Enabled</Status><Filter><Prefix>work/</Prefix></Filter><Expiration><Days>365</Days></Expiration></Rule>"
    "</LifecycleConfiguration>"
)


def test_takeover_resumes_obsolete_scan(cluster: Cluster) -> None:
    """The successor of a failed scanner must start at the first key, also if it has scanned during an earlier reboot of that server."""

    def measure_deletion_seconds(cluster: Cluster, has_earlier_reboot: bool) -> int:
        def wait_for_deletion(key: str, timeout: float) -> bool:
            return wait_until(lambda: cluster.get_object(key, 2).status == 404, timeout)

        # The low duty cycle makes the scan of a small bucket outlast a reboot.
        cluster.start_cluster(4, extra_config="heal: {min_duty_cycle: 0.01, max_duty_cycle: 0.01}\n")
        cluster.load_objects(40000, 10)
        cluster.put_object("tmp/first", b"data", 2)
        rebooted_servers = [0] if has_earlier_reboot else []
        cluster.stop_servers(rebooted_servers, signal.SIGTERM)
        cluster.require_success(build_bucket_request("PUT", "lifecycle", RULES), 2)
        check_setup(wait_for_deletion("tmp/first", 45), "a scan within 45 s", "no deletion")
        if rebooted_servers:
            cluster.put_object("tmp/second", b"data", 2)
            cluster.start_servers(rebooted_servers)
            check_setup(wait_for_deletion("tmp/second", 45), "a scan of server0 after its reboot", "no deletion")
        time.sleep(8)
        cluster.put_object("tmp/third", b"data", 2)
        cluster.stop_servers([0])
        start_time = time.monotonic()
        wait_for_deletion("tmp/third", 90)
        return round(time.monotonic() - start_time)

    control = Cluster(cluster.binary, cluster.source_directory, cluster.directory.parent / "control", cluster.get_port(8))
    control.directory.parent.mkdir()
    control_seconds, seconds = map_concurrently(lambda case: measure_deletion_seconds(*case), [(control, False), (cluster, True)])
    check_setup(control_seconds <= 45, "a deletion within 45 s without the earlier reboot", control_seconds)
    check_result(seconds <= 45, "a deletion within 45 s of the failure", f"seconds={seconds} (timeout=90) control_seconds={control_seconds}")
