"""A scenario for the reported redundancy of a set while slots leave it."""

import os
import random
import threading
import time

from cluster import Cluster, check_result, map_concurrently, wait_until
from s3 import MIB, Request

SERVER_COUNT = 8


def test_write_at_start_of_move_leaves_set_without_tolerance(cluster: Cluster) -> None:
    """Without a fault, the source set of a slow move regains its failure tolerance once the clients stop. The trigger is a race at the start of each move."""
    cluster.start_cluster(SERVER_COUNT, parity=2, extra_config="heal: {min_duty_cycle: 0.01, max_duty_cycle: 0.01}\n")
    body, is_stopped = os.urandom(8 * MIB), threading.Event()
    map_concurrently(lambda index: cluster.put_object(f"large/{index}", body), range(100))

    def write_objects() -> None:
        while not is_stopped.is_set():
            cluster.send_request(Request("PUT", f"small/{random.randrange(20_000)}", os.urandom(500)), random.randrange(SERVER_COUNT))

    def get_tolerance() -> int:
        return int(cluster.get_status()["sets"][0]["failure_tolerance"])

    def has_lost_tolerance() -> bool:
        if get_tolerance() > 0:
            return False
        time.sleep(0.5)
        return get_tolerance() == 0

    for _ in range(48):
        threading.Thread(target=write_objects, daemon=True).start()
    cluster.require_command("cluster", "add", "--servers", SERVER_COUNT, "--yes")
    cluster.start_servers(range(SERVER_COUNT, 2 * SERVER_COUNT))
    wait_until(has_lost_tolerance, 100, 0.5)
    is_stopped.set()
    check_result(wait_until(lambda: get_tolerance() == 2, 8), "failure_tolerance=2 within 8 s of the last write", f"failure_tolerance={get_tolerance()}")
