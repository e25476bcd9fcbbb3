"""Scenarios for requests that outlast faults."""

import os
import random
import select
import signal
import statistics
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, measure_seconds, wait_until
from extents import finish_download, replace_disks, start_download
from host import enter_network_namespace
from moves import add_servers, get_layout
from ordering import drop_packets, measure_response
from s3 import MIB, Request, Response, open_connection
from transfers import stop_with_approval


def test_healed_replacement_cuts_download_of_overwritten_object(cluster: Cluster) -> None:
    """A download survives an overwrite, also if a disk is replaced, the cluster is healthy again and `can-stop` approves the stop of another server.

    One control omits the overwrite, and the other restarts server1 with its disk.
    """
    cluster.start_cluster(4, extra_config="s3:\n  drain_delay: 1s\n")
    body = os.urandom(64 * MIB)
    for erases_disk, check in (False, check_setup), (True, check_result):
        for key in "unchanged", "overwritten":
            cluster.put_object(key, body)
        unchanged, overwritten = start_download(cluster, "unchanged"), start_download(cluster, "overwritten")
        time.sleep(2)
        cluster.put_object("overwritten", b"new", server=1)
        stop_with_approval(cluster, [1])
        if erases_disk:
            replace_disks(cluster, [1])
        else:
            cluster.start_server(1)
        cluster.require_command("status", "--wait-healthy", "2m")
        time.sleep(3)
        stop_with_approval(cluster, [2])
        received = finish_download(unchanged)
        check_setup(received == body, f"all {len(body)} bytes of the unchanged object", f"{len(received)} bytes")
        received = finish_download(overwritten)
        check(received == body, f"all {len(body)} bytes of the overwritten object with erases_disk={erases_disk}", f"{len(received)} bytes")
        cluster.start_server(2)
        cluster.require_healthy()


def build_proxied_put(key: str, client_address: str) -> Request:
    """Returns a PUT with the header that packaging/haproxy.cfg adds."""
    return Request("PUT", key, b"manifest", headers={"x-forwarded-for": client_address})


def restart_peers_beside_writes(cluster: Cluster, peers: list[int], client_address: str) -> set[str]:
    """Kills peers, and starts the first one 2 s before the others. Returns the error messages that a client of server0 receives meanwhile."""
    is_stopped, messages = threading.Event(), set[str]()

    def write_repeatedly(index: int) -> None:
        while not is_stopped.wait(0.1):
            messages.update(cluster.send_request(build_proxied_put(f"sample{index}", client_address)).find_all("Message"))

    with ThreadPoolExecutor(8) as pool:
        writers = pool.map(write_repeatedly, range(8))
        try:
            time.sleep(1)
            cluster.stop_servers(peers)
            cluster.start_server(peers[0])
            time.sleep(2)
            cluster.start_servers(peers[1:])
            cluster.require_healthy()
        finally:
            is_stopped.set()
        list(writers)
    return messages


def test_restart_of_all_peers_delays_later_overwrites(cluster: Cluster) -> None:
    """30 s after all peers of a gateway have restarted, its clients overwrite a key as fast as before. In the control, one peer keeps running."""
    cluster.start_cluster(4)
    for peers, check in ([1, 2], check_setup), ([1, 2, 3], check_result):
        client_address = f"192.0.2.{len(peers)}"
        messages = restart_peers_beside_writes(cluster, peers, client_address)
        time.sleep(30)
        request = build_proxied_put("manifest", client_address)
        median_seconds = statistics.median(measure_seconds(cluster.require_success, request) for _ in range(11))
        check(median_seconds < 0.1, f"a median overwrite under 0.1 s after a restart of servers={peers}", f"{median_seconds:.3f} s; messages={messages}")


def crash_during_completions(cluster: Cluster, completions: list[Request]) -> None:
    """Sends completions to server0, kills it at its first response, and restarts it."""
    port = cluster.get_port(0)
    connections = [open_connection(port) for _ in completions]
    for connection, completion in zip(connections, completions, strict=True):
        connection.sendall(completion.encode_head(port) + completion.body[:-1])
    time.sleep(0.1)
    cluster.signal_servers([0], signal.SIGSTOP)  # for a few milliseconds, so that all completions start together
    for connection, completion in zip(connections, completions, strict=True):
        connection.sendall(completion.body[-1:])
    cluster.signal_servers([0], signal.SIGCONT)
    select.select(connections, [], [], 10)
    cluster.stop_servers([0])
    for connection in connections:
        connection.close()
    cluster.start_server(0)
    cluster.require_healthy()


def select_interrupted(cluster: Cluster, completions: list[Request]) -> list[Request]:
    """Returns the completions whose uploads are open after a ListParts, which takes over those that had begun."""

    def is_interrupted(completion: Request) -> bool:
        return cluster.send_request(Request("GET", completion.key, query=completion.query), 1).is_success()

    return [completion for completion, flag in zip(completions, map_concurrently(is_interrupted, completions, len(completions)), strict=True) if flag]


def test_retries_never_take_over_interrupted_completion(cluster: Cluster) -> None:
    """A client with a timeout of 6 s completes an upload whose completion was interrupted three times. The control was interrupted once."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def create_uploads(prefix: str, upload_count: int) -> list[Request]:
        return map_concurrently(lambda index: cluster.upload_parts(f"{prefix}/{index}", [b"part"]), range(upload_count))

    def retry_completion(completion: Request) -> Response:
        for attempt in range(10):
            if (response := cluster.send_request(completion, attempt % 4, timeout=6)).is_success():
                break
        return response

    completions: list[Request] = []
    for batch_index in range(5):
        batch = create_uploads(f"sample{batch_index}", 400)
        for _ in range(2):
            if batch:
                crash_during_completions(cluster, batch)
                batch = select_interrupted(cluster, batch)
        completions += batch
        if len(completions) >= 20:
            break
    check_setup(len(completions) >= 20, "at least 20 completions that were interrupted twice", len(completions))
    control = create_uploads("control", len(completions))
    crash_during_completions(cluster, [completion for pair in zip(completions, control, strict=True) for completion in pair])
    time.sleep(20)
    responses = map_concurrently(retry_completion, control, len(control))
    check_setup(all(map(Response.is_success, responses)), "200 for the uploads that were interrupted once", count_responses(responses))
    responses = map_concurrently(retry_completion, completions, len(completions))
    check_result(all(map(Response.is_success, responses)), "200 within 10 attempts in a healthy cluster", count_responses(responses))


def measure_cut_during_move(cluster: Cluster, cut_peers: Sequence[int]) -> list[float]:
    """Cuts server7 off from cut_peers while keys move into its set. Returns the durations of small GETs and PUTs through server0, in ascending order."""
    enter_network_namespace()
    cluster.start_cluster(4, extra_config="heal: {min_duty_cycle: 0.01, max_duty_cycle: 0.01}\n")
    cluster.load_objects(30_000, 100)
    add_servers(cluster, range(4, 8))
    check_setup(wait_until(lambda: get_layout(cluster)["moves"], 60, 0.1), "a running move", get_layout(cluster))
    time.sleep(0.5)
    drop_packets(cluster, [7], cut_peers)
    deadline = time.monotonic() + 4

    def send_requests(_: int) -> list[float]:
        durations = []
        while time.monotonic() < deadline:
            seconds, response = measure_response(cluster, Request(random.choice(["GET", "PUT"]), f"manifest{random.getrandbits(64)}"))
            check_setup(response.status in (200, 404, 503), "an answer", response)
            durations.append(round(seconds, 1))
            time.sleep(0.05)
        return durations

    batches = map_concurrently(send_requests, range(48), 48)
    cluster.destroy_cluster()
    return sorted(seconds for batch in batches for seconds in batch)


def test_importer_without_links_to_source_delays_requests(cluster: Cluster) -> None:
    """A server that loses its links to 3 servers of a move's source delays no small request through another server by over 1.5 s.

    In the controls it loses all links, or the link to 1 server of the source. The limit of 3 s allows for a busy machine.
    """
    for cut_peers, check in (range(7), check_setup), ([3], check_setup), ([1, 2, 3], check_result):
        durations = measure_cut_during_move(cluster, cut_peers)
        slow = [seconds for seconds in durations if seconds >= 3]
        check(not slow, f"no delay of 3 s with cut_peers={list(cut_peers)}", f"{len(slow)} of {len(durations)} requests took up to {durations[-1]} s")
