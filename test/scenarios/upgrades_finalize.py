"""`upgrade finalize` beside removed servers and a crash."""

import contextlib
import itertools
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, wait_until
from host import find_previous_binary
from s3 import MIB, Request, Response, build_bucket_request, open_connection, read_response, write_request

REMOVED_SERVER, MEMBER = 0, 4


def finalize_beside_removed_servers(cluster: Cluster) -> None:
    """Replaces servers 0 to 3 by 4 to 7, upgrades all eight, and finalizes."""
    current_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    check_setup(wait_until(lambda: not cluster.get_status()["layout"]["joining_servers"], 30), "the added servers to join", "a timeout")
    cluster.require_command("cluster", "remove", "--yes", *(f"server{server}" for server in range(4)))
    cluster.require_command("cluster", "wait")
    cluster.binary = current_binary
    cluster.restart_cluster()
    time.sleep(5)  # The removed servers reconnect.
    cluster.require_command("upgrade", "finalize", "--yes")
    time.sleep(5)


def test_removed_server_misses_finalization(cluster: Cluster) -> None:
    """After `finalize`, a PUT that is 10 s late must not erase tags that a removed server has acknowledged. The control tags through a member."""
    finalize_beside_removed_servers(cluster)
    for check, gateway in (check_setup, MEMBER), (check_result, REMOVED_SERVER):
        key = f"sample{gateway}"
        cluster.put_object(key, b"version 0", MEMBER)
        time.sleep(3)
        late_request = Request("PUT", key, b"version 1").encode_head(cluster.get_port(MEMBER)) + b"version 1"
        time.sleep(10)
        tagging = build_bucket_request("PUT", "tagging", "<Tagging><TagSet><Tag><Key>retain</Key><Value>yes</Value></Tag></TagSet></Tagging>")
        tagging.key = key
        cluster.require_success(tagging, gateway)
        with open_connection(cluster.get_port(MEMBER)) as connection:
            connection.sendall(late_request)
            response = read_response(connection)
        tags = cluster.require_success(Request("GET", key, query={"tagging": ""}), MEMBER).find_all("Key")
        check(tags == ["retain"], "the acknowledged tag", f"tags={tags} after the late PUT got {response}")


def test_removed_server_repeats_completion(cluster: Cluster) -> None:
    """After `finalize`, a completion whose gateway, a removed server, is killed must not apply twice. The control kills a member."""
    for check, gateway in (check_setup, MEMBER + 1), (check_result, REMOVED_SERVER):
        finalize_beside_removed_servers(cluster)
        deadline, delay = time.monotonic() + 60, 0.002
        for attempt in itertools.count():
            check_setup(time.monotonic() < deadline, "a visible object whose upload is still listed", f"none in {attempt} attempts")
            key = f"sample/{attempt}/"
            completion = cluster.upload_parts(key, [b"old"])
            with open_connection(cluster.get_port(gateway)) as connection:
                write_request(connection, completion)
                time.sleep(delay)
                cluster.signal_servers([gateway], signal.SIGSTOP)
                is_visible = cluster.get_object(key, MEMBER).body == b"old"
                if is_visible and cluster.require_success(Request("GET", query={"uploads": "", "prefix": key}), MEMBER).find_all("UploadId"):
                    cluster.stop_servers([gateway])
                    break
                cluster.signal_servers([gateway], signal.SIGCONT)
                read_response(connection)
            delay *= 0.9 if is_visible else 1.1
        cluster.put_object(key, b"new", MEMBER)
        response = cluster.send_request(completion, MEMBER)
        current = cluster.get_object(key, MEMBER)
        check(current.body == b"new", "b'new' after GET b'old', PUT b'new' and the repeated completion", f"completion: {response}; GET: {current}")
        cluster.destroy_cluster()


def upload_slowly(cluster: Cluster, gateway: int, key: str) -> Response:
    """Sends 24 MiB in 12 s."""
    request, port = Request("PUT", key, os.urandom(24 * MIB)), cluster.get_port(gateway)
    with open_connection(port, 60) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(request.encode_head(port))
            for offset in range(0, len(request.body), MIB):
                connection.sendall(request.body[offset : offset + MIB])
                time.sleep(0.5)
        return read_response(connection, "PUT")


def test_first_restart_after_finalization_fails_uploads(cluster: Cluster) -> None:
    """The restart of a member must not fail uploads through a removed server. The control is the second restart after `finalize`."""
    finalize_beside_removed_servers(cluster)
    results = []
    for server in MEMBER, MEMBER + 1:
        with ThreadPoolExecutor() as pool:
            uploads = [pool.submit(upload_slowly, cluster, REMOVED_SERVER, f"sample{server}-{index}") for index in range(4)]
            time.sleep(3)
            cluster.require_command("drain", f"server{server}")
            cluster.stop_servers([server], signal.SIGTERM)
            cluster.start_server(server)
        cluster.require_healthy()
        results.append(count_responses(upload.result() for upload in uploads))
    check_setup(results[1] == {"200": 4}, "4 successful uploads during the second restart", results[1])
    check_result(results[0] == {"200": 4}, "4 successful uploads during the first restart", results[0])


def upload_repeatedly(cluster: Cluster, gateway: int) -> list[Response]:
    """Overwrites one object of 32 MiB for 6 s."""
    request, deadline = Request("PUT", f"sample{gateway}", os.urandom(32 * MIB)), time.monotonic() + 6
    responses = []
    while time.monotonic() < deadline:
        responses.append(cluster.send_request(request, gateway))
    return responses


def test_interrupted_finalization_fails_uploads(cluster: Cluster) -> None:
    """The return of a server that crashed during `finalize` must not fail uploads through the others. In the control it crashes without `finalize`."""
    current_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(8, extra_config="heal: {garbage_grace: 1s}\n")
    cluster.binary = current_binary
    cluster.restart_cluster()
    identity_path = cluster.get_disk_path(0) / "identity"
    for check, is_finalizing in (check_setup, False), (check_result, True):
        with ThreadPoolExecutor(16) as pool:
            if is_finalizing:
                inode = identity_path.stat().st_ino
                environment = {name: value for name, value in cluster.environment.items() if name != "SKERRY_CONFIG"}
                arguments = [str(cluster.binary), "upgrade", "finalize", "--yes", "--endpoint", f"http://127.0.0.1:{cluster.get_port(0)}"]
                command = subprocess.Popen(arguments, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                while identity_path.stat().st_ino == inode and command.poll() is None:
                    pass
            cluster.stop_servers([0])
            check_setup(not is_finalizing or command.wait() != 0, "`finalize` to be interrupted", "exit code 0")
            time.sleep(3)
            uploads = [pool.submit(upload_repeatedly, cluster, server) for server in range(1, 8)]
            time.sleep(2)
            cluster.start_server(0)
        responses = count_responses(response for upload in uploads for response in upload.result())
        check(set(responses) == {"200"}, "only successful uploads through the other servers", responses)
        cluster.require_healthy()
