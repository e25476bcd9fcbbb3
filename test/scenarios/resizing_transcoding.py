"""Scenario for transcoding on disks of unequal size."""

import os
import time

from cluster import Cluster, check_result, check_setup, count_responses
from collection import SERVERS, count_transcoded_objects, measure_used_ratio, run_on_previous_day, run_with_control
from host import run_program
from s3 import KIB, MIB, Request


def test_transcoding_fills_smaller_disks(cluster: Cluster) -> None:
    """Transcoding must leave clients the space to write, also if three disks are smaller. In the control, all disks are that small."""
    keys = [f"sample{index}.bam" for index in range(100)]

    def run_case(cluster: Cluster, has_larger_disks: bool) -> tuple[bool, str]:
        with run_on_previous_day(cluster) as put_objects:
            put_objects(keys, os.urandom(8 * MIB))
        for server in SERVERS:
            if has_larger_disks and server >= 3:
                run_program("fallocate", "-l", "300M", cluster.get_disk_path(server) / "filler")
            usage = os.statvfs(cluster.get_disk_path(server))
            used_ratio = 0.71 if has_larger_disks and server >= 3 else 0.8
            size = int((usage.f_blocks - usage.f_bavail) * usage.f_frsize / used_ratio)
            run_program("mount", "-o", f"remount,size={size}", cluster.get_disk_path(server))
        cluster.start_servers(SERVERS)
        time.sleep(10)
        responses = []
        for _ in range(85):  # Transcoding starts 60 s after the servers.
            responses.append(cluster.send_request(Request("PUT", "manifest.json", bytes(KIB))))
            time.sleep(1)
        check_setup(responses[0].is_success(), "a successful PUT before transcoding", responses[0])
        description = f"{count_responses(responses)} used_ratio={measure_used_ratio(cluster)} transcoded_count={count_transcoded_objects(cluster, keys)}"
        return all(response.status != 507 for response in responses), description

    control, result = run_with_control(cluster, run_case)
    check_setup(control[0], "no 507 with equal disks", control[1])
    check_result(result[0], "no 507 for PUTs of 1 KiB", result[1])
