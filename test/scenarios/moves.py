"""Scenarios for changes of the layout: `cluster add`, `cluster remove`, `cluster wait` and `disk copy`."""

import contextlib
import os
import re
import select
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from typing import cast

import s3
from cluster import Cluster, JsonObject, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import enter_mount_namespace, run_program
from s3 import KIB, MIB, Request, Response, build_completion, open_connection, read_response, write_request


def get_layout(cluster: Cluster) -> JsonObject:
    return cast(JsonObject, cluster.get_status()["layout"])


def describe_layout(cluster: Cluster) -> str:
    status = cluster.get_status()
    layout = status["layout"]
    causes = {cause for cause in [layout.get("cause"), *(move.get("cause") for move in layout["moves"])] if cause}
    return f"state={status['state']} remaining_slots={layout['remaining_slots']} causes={sorted(causes)}"


def add_servers(cluster: Cluster, servers: Sequence[int]) -> None:
    cluster.require_command("cluster", "add", "--servers", len(servers), "--yes")
    cluster.start_servers(servers)
    check_setup(wait_until(lambda: not get_layout(cluster)["joining_servers"], 30), "the added servers to join", cluster.read_log(servers[0])[-300:])


def remove_servers(cluster: Cluster, servers: Sequence[int]) -> subprocess.CompletedProcess[str]:
    return cluster.run_command("cluster", "remove", *(f"server{server}" for server in servers), "--yes")


def put_large_objects(cluster: Cluster, object_count: int, size: int = 8 * MIB, prefix: str = "sample") -> None:
    body = os.urandom(size)
    map_concurrently(lambda index: cluster.put_object(f"{prefix}{index:04}.bam", body), range(object_count), 4)


def wait_until_copied(cluster: Cluster, idle_timeout: float = 40) -> bool:
    """Returns False once the number of remaining slots has not changed for idle_timeout seconds."""
    while slot_count := get_layout(cluster)["remaining_slots"]:
        if not wait_until(lambda: get_layout(cluster)["remaining_slots"] != slot_count, idle_timeout, 1):
            return False
    return True


def test_growth_after_outage(cluster: Cluster) -> None:
    """A healthy cluster must move data to added servers, also if one of its servers was once down during uploads."""

    def grow_cluster(has_outage: bool) -> bool:
        cluster.start_cluster(8, extra_config="heal: {garbage_grace: 1s}\n")
        if has_outage:
            cluster.stop_servers([3], signal.SIGTERM)
        put_large_objects(cluster, 140)
        if not has_outage:
            cluster.stop_servers([3], signal.SIGTERM)
        cluster.start_server(3)
        cluster.require_healthy()
        cluster.restart_cluster()  # The disks report their sizes as of the last checkpoint.
        add_servers(cluster, range(8, 16))
        return wait_until_copied(cluster)

    check_setup(grow_cluster(False), "a complete move without the outage", describe_layout(cluster))
    cluster.destroy_cluster()
    check_result(grow_cluster(True), "a complete move after server3 has missed 1,120 MiB of uploads and has healed", describe_layout(cluster))


def test_retirement_after_destination_restart(cluster: Cluster) -> None:
    """A retirement must continue after a server of the destination was down for a part of it and has healed."""

    def retire_servers(has_outage: bool) -> bool:
        cluster.start_cluster(8, extra_config="heal: {garbage_grace: 1s}\n")
        put_large_objects(cluster, 200)
        add_servers(cluster, range(8, 16))
        check_setup(remove_servers(cluster, range(8)).returncode == 0, "`cluster remove` to succeed", describe_layout(cluster))
        cluster.stop_servers([15], signal.SIGTERM)
        if has_outage:
            check_setup(wait_until(lambda: get_layout(cluster)["progress"] >= 0.7, 80, 0.1), "70% copied without server15", describe_layout(cluster))
        # A real move lasts for days. The throttle keeps this one from ending before the next checkpoint of the disks.
        cluster.require_command("heal", "throttle", "--min", 0.01, "--max", 0.01)
        cluster.start_server(15)
        time.sleep(12)
        cluster.require_command("heal", "throttle")
        cluster.require_healthy()
        return wait_until_copied(cluster)

    check_setup(retire_servers(False), "a complete move with an immediate restart of server15", describe_layout(cluster))
    cluster.destroy_cluster()
    check_result(retire_servers(True), "a complete move after server15 has returned", describe_layout(cluster))


def start_disk_copy(cluster: Cluster, server: int, successor: int) -> subprocess.Popen[bytes]:
    """Copies the disks of server to new directories. The new machine gets the ports of the server index successor."""

    def format_entry(port: int, directory: str) -> str:
        return f"s3_port: {port}, peer_port: {port + 1}, disks: ['{directory}/"

    config_path = cluster.directory / f"successor{server}.yaml"
    config_path.touch(0o600)
    config_path.write_text(
        cluster.config_path.read_text().replace(
            format_entry(cluster.get_port(server), f"server{server}"), format_entry(cluster.get_port(successor), f"successor{server}")
        )
    )
    with (cluster.directory / f"copy{server}.log").open("a") as log:
        return subprocess.Popen(
            [cluster.binary, "disk", "copy", "--name", f"server{server}", "--config", config_path], env=cluster.environment, stdout=log, stderr=log
        )


def read_copy_log(cluster: Cluster, server: int) -> str:
    return (cluster.directory / f"copy{server}.log").read_text()


def test_concurrent_copies_deadlock(cluster: Cluster) -> None:
    """Of several `disk copy` commands that wait for `can-stop`, one must finish once a server can stop."""

    def run_copies(servers: Sequence[int]) -> tuple[bool, str]:
        cluster.start_cluster(4)
        put_large_objects(cluster, 4, 300 * KIB)
        cluster.stop_servers([0], signal.SIGTERM)
        copies = [start_disk_copy(cluster, server, 8 + server) for server in servers]
        are_waiting = wait_until(lambda: all("Waiting" in read_copy_log(cluster, server) for server in servers), 30)
        check_setup(are_waiting, "the copies to wait for server0", read_copy_log(cluster, servers[0])[-300:])
        cluster.start_server(0)
        is_finished = wait_until(lambda: any(copy.poll() == 0 for copy in copies), 45)
        status = cluster.get_status()
        for copy in copies:
            copy.kill()
            copy.wait()
        cluster.destroy_cluster()
        return is_finished, f"state={status['state']} servers={[server['state'] for server in status['servers']]}"

    is_finished, description = run_copies([3])
    check_setup(is_finished, "a single copy to finish", description)
    for _ in range(4):  # The commands poll independently, so one may get ahead of the others.
        is_finished, description = run_copies([1, 2, 3])
        check_result(is_finished, "one of three copies to finish within 45 s", description)


def test_can_stop_without_status(cluster: Cluster) -> None:
    """`can-stop` must not approve servers that were added later if it reaches no server."""
    cluster.start_cluster(4)
    add_servers(cluster, range(4, 8))
    check_setup(wait_until_copied(cluster), "a complete move", describe_layout(cluster))
    cluster.stop_servers([4])
    check_setup(cluster.run_command("can-stop", "server5").returncode == 1, "a refusal while server4 is down", "another exit code")

    # This file models an operator's host whose connections to the S3 ports are rejected.
    config = cluster.config_path.read_text()
    for server in range(8):
        config = config.replace(f"s3_port: {cluster.get_port(server)},", f"s3_port: {cluster.get_port(8 + server)},")
    config_path = cluster.directory / "unreachable.yaml"
    config_path.touch(0o600)
    config_path.write_text(config)
    control = cluster.run_command("can-stop", "server1", "--config", config_path)
    check_setup(control.returncode == 1, "a refusal for an initial server", control.stdout + control.stderr)
    result = cluster.run_command("can-stop", "server5", "--wait", "3s", "--config", config_path)
    cluster.stop_servers([5])
    responses = map_concurrently(lambda index: cluster.send_request(Request("PUT", f"key{index}", b"data")), range(20), 20)
    check_result(result.returncode == 1, "exit code 1", f"{result.returncode}, {result.stdout!r}; PUTs without server5: {count_responses(responses)}")


def move_disk_to_tmpfs(cluster: Cluster, server: int, size: int) -> None:
    path = cluster.get_disk_path(server)
    original_path = path.rename(f"{path}.original")
    path.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path)
    shutil.copytree(original_path, path, dirs_exist_ok=True)


def test_move_fills_smaller_disks(cluster: Cluster) -> None:
    """A move must wait while more than `parity` disks of its destination have under 3% free, also if the other disks are larger."""
    small_size = 400 * MIB
    enter_mount_namespace()

    def fill_first_disk(object_size: int, free_bytes: int) -> None:
        body = os.urandom(object_size)
        for _ in range(400):
            if cluster.list_disks()[0]["free_bytes"] <= free_bytes:
                return
            map_concurrently(lambda _: cluster.send_request(Request("PUT", os.urandom(8).hex(), body)), range(8))

    def retire_servers(other_size: int) -> tuple[bool, str]:
        cluster.initialize_cluster(4)
        for server, size in enumerate([small_size, small_size, other_size, other_size]):
            move_disk_to_tmpfs(cluster, server, size)
        cluster.start_servers(range(4))
        cluster.create_bucket()
        cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        for server in range(4, 8):
            move_disk_to_tmpfs(cluster, server, small_size // 2)
        cluster.start_servers(range(4, 8))
        check_setup(wait_until(lambda: get_layout(cluster)["settled"], 60), "a settled layout", describe_layout(cluster))
        # The lost disk delays the retirement until clients have filled the destination.
        cluster.stop_servers([3])
        cluster.require_command("disk", "declare-lost", "server3", cluster.get_disk_path(3), "--yes")
        check_setup(remove_servers(cluster, range(4, 8)).returncode == 0, "`cluster remove` to succeed", describe_layout(cluster))
        fill_first_disk(2 * MIB, 40 * MIB)
        fill_first_disk(300 * KIB, 8 * MIB)
        time.sleep(12)  # Preallocated space returns, and the next checkpoint updates used_bytes.
        before = cluster.get_status()
        check_setup(not before["layout"]["moves"], "no move while a disk is lost", before["layout"])
        cluster.start_server(3)
        time.sleep(30)
        after = cluster.get_status()
        description = ", then ".join(
            f"state={status['state']} move_count={len(status['layout']['moves'])} remaining_slots={status['layout']['remaining_slots']} "
            f"free_mib={[server['disks'][0]['free_bytes'] // MIB for server in status['servers'][:3]]}"
            for status in (before, after)
        )
        cluster.stop_servers(list(cluster.processes))
        run_program("umount", *map(cluster.get_disk_path, range(8)))
        cluster.destroy_cluster()
        return not after["layout"]["moves"] and after["layout"]["remaining_slots"] == before["layout"]["remaining_slots"], description

    has_waited, description = retire_servers(small_size)
    check_setup(has_waited, "no move to equal disks with under 3% free", description)
    has_waited, description = retire_servers(500 * MIB)
    check_result(has_waited, "no move to a set of which two disks have under 3% free", description)


def test_cancel_addition_without_servers(cluster: Cluster) -> None:
    """Until data starts to move, `cluster remove` must cancel an addition, also if the added servers have run and have stopped."""

    def cancel_addition(have_run: bool) -> tuple[bool, str]:
        cluster.start_cluster(4)
        cluster.stop_servers([3])
        cluster.require_command("disk", "declare-lost", "server3", cluster.get_disk_path(3), "--yes")
        if have_run:
            add_servers(cluster, range(4, 8))
            time.sleep(3)
            layout = get_layout(cluster)
            check_setup(not layout["moves"] and not layout.get("progress"), "no move while a disk is lost", layout)
            cluster.stop_servers(range(4, 8))
        else:
            cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        result = remove_servers(cluster, range(4, 8))
        is_listed = wait_until(lambda: cluster.send_request(Request("GET")).is_success(), 20)
        description = f"{result.stderr.strip()!r}; listing: {cluster.send_request(Request('GET'))}"
        cluster.destroy_cluster()
        return result.returncode == 0 and is_listed, description

    is_canceled, description = cancel_addition(False)
    check_setup(is_canceled, "the cancellation of servers that never ran", description)
    is_canceled, description = cancel_addition(True)
    check_result(is_canceled, "the cancellation of servers that own no slot, and a successful listing", description)


def test_quota_with_retired_servers(cluster: Cluster) -> None:
    """A quota must apply once `bucket quota` has returned, also while removed servers still run."""
    quota_bytes, body = 2 * MIB, bytes(100 * KIB)

    def measure_quota_usages(prefix: str) -> list[float]:
        """Returns the accepted bytes over the quota, for several buckets. A bucket's name selects its coordinator."""
        usages = []
        for index in range(8):
            s3.BUCKET = f"{prefix}-{index}"
            cluster.require_success(Request("PUT"), 4)
            cluster.require_command("bucket", "quota", s3.BUCKET, f"{quota_bytes // MIB}MiB")
            responses = map_concurrently(lambda number: cluster.send_request(Request("PUT", f"key{number}", body), 4 + number % 4), range(100), 16)
            usages.append(round(sum(response.is_success() for response in responses) * len(body) / quota_bytes, 2))
        return usages

    cluster.start_cluster(4)
    add_servers(cluster, range(4, 8))
    check_setup(wait_until(lambda: get_layout(cluster)["settled"], 60), "a settled layout", describe_layout(cluster))
    usages = measure_quota_usages("control")
    check_setup(max(usages) <= 1.01, "at most 101% of each quota before the removal", usages)
    remove_servers(cluster, range(4))
    check_setup(wait_until(lambda: get_layout(cluster)["retired_servers"], 60), "retired servers", describe_layout(cluster))
    usages = measure_quota_usages("retired")
    check_result(max(usages) <= 1.01, "at most 101% of each quota", usages)


def test_move_after_interrupted_completion(cluster: Cluster) -> None:
    """A completion that ended with the crash of its gateway must not delay a later move for each part of its upload."""
    upload_count, part_count = 12, 48

    def start_upload(key: str) -> Request:
        upload_id = cluster.require_success(Request("POST", key, query={"uploads": ""})).find_all("UploadId")[0]
        requests = [Request("PUT", key, bytes(200 * KIB), {"uploadId": upload_id, "partNumber": index + 1}) for index in range(part_count)]
        # The completion names only the first part, so that the parts need not have 5 MiB.
        return build_completion(key, upload_id, [map_concurrently(cluster.require_success, requests)[0].headers["etag"]])

    def retire_servers(sends_completions: bool) -> bool:
        cluster.start_cluster(4)
        completions = [start_upload(f"sample{index}.bam") for index in range(upload_count)]
        connections = [open_connection(cluster.get_port(3)) for _ in completions if sends_completions]
        for connection, completion in zip(connections, completions, strict=False):
            write_request(connection, completion)
            time.sleep(0.0005)
        if connections:
            select.select(connections, [], [], 5)
        cluster.stop_servers([3])
        for connection in connections:
            connection.close()
        cluster.start_server(3)
        cluster.require_healthy()
        add_servers(cluster, range(4, 8))
        check_setup(remove_servers(cluster, range(4)).returncode == 0, "`cluster remove` to succeed", describe_layout(cluster))
        return wait_until_copied(cluster, 60)

    check_setup(retire_servers(False), "a complete move of open uploads", describe_layout(cluster))
    cluster.destroy_cluster()
    check_result(retire_servers(True), f"each move of {part_count} parts of 200 KiB to end within 60 s", describe_layout(cluster))


def test_retirement_aborts_uploads(cluster: Cluster) -> None:
    """A set must not retire while uploads write to it. Their data must be copied, as in any move."""
    body, step_size = os.urandom(5 * MIB), 25 * KIB

    def upload_during(change_layout: Callable[[], object], prefix: str) -> dict[str, int]:
        """Sends 24 uploads at 100 KiB/s each, and counts their responses."""
        change = threading.Thread(target=change_layout)
        connections = [open_connection(cluster.get_port(4), 60) for _ in range(24)]
        for index, connection in enumerate(connections):
            connection.sendall(Request("PUT", f"{prefix}{index}", body).encode_head(cluster.get_port(4)))
        for step, offset in enumerate(range(0, len(body), step_size)):
            for connection in connections:
                with contextlib.suppress(ConnectionError):
                    connection.sendall(body[offset : offset + step_size])
            if step == 32:
                change.start()
            time.sleep(0.25)
        change.join()
        responses = map(read_response, connections)
        return count_responses(" ".join([str(response), *response.find_all("Message")]) for response in responses)

    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    add_servers(cluster, range(4, 8))
    check_setup(wait_until(lambda: get_layout(cluster)["settled"], 60), "a settled layout", describe_layout(cluster))
    counts = upload_during(lambda: add_servers(cluster, range(8, 12)), "control")
    check_setup(set(counts) == {"200"}, "successful uploads across a growth", counts)
    counts = upload_during(lambda: remove_servers(cluster, range(4)), "sample")
    layout = get_layout(cluster)
    check_setup(layout["retiring_servers"] or layout["retired_servers"], "a removal", layout)
    check_result(set(counts) == {"200"}, "successful uploads across a retirement", counts)


def test_growth_refuses_intermittent_uploads(cluster: Cluster) -> None:
    """The end of a move must not fail the upload of a key that has never existed, if its client sends the body in bursts."""
    body, burst_size = os.urandom(2 * MIB), 256 * KIB

    def put_in_bursts(key: str) -> Response:
        with open_connection(cluster.get_port(0), 60) as connection:
            connection.sendall(Request("PUT", key, body).encode_head(cluster.get_port(0)))
            for offset in range(0, len(body), burst_size):
                time.sleep(2)
                connection.sendall(body[offset : offset + burst_size])
            return read_response(connection)

    def count_upload_responses(prefix: str) -> dict[str, int]:
        return count_responses(map_concurrently(put_in_bursts, [f"{prefix}{index}" for index in range(20)], 20))

    cluster.start_cluster(4)
    counts = count_upload_responses("control")
    check_setup(set(counts) == {"200"}, "successful uploads without a move", counts)
    growth = threading.Timer(5, add_servers, (cluster, range(4, 8)))
    growth.start()
    counts = count_upload_responses("sample")
    growth.join()
    check_setup(get_layout(cluster)["remaining_slots"] < 32768, "at least one complete move", describe_layout(cluster))
    check_result(set(counts) == {"200"}, "successful uploads across a growth", counts)


def test_restored_disk_fails_uploads(cluster: Cluster) -> None:
    """One disk that returns from an old image must not fail uploads through the other servers."""
    body, path = os.urandom(3 * MIB), cluster.get_disk_path(3)

    def put_objects(index: int) -> list[Response]:
        responses: list[Response]
        deadline, responses = time.monotonic() + 1, []
        while time.monotonic() < deadline:
            responses.append(cluster.send_request(Request("PUT", f"key{index}-{len(responses)}", body), index % 3))
            time.sleep(0.03)
        return responses

    def list_errors_at_start() -> list[str]:
        time.sleep(1)
        cluster.start_server(3)
        responses = [response for batch in map_concurrently(put_objects, range(4)) for response in batch]
        return [" ".join([str(response), *response.find_all("Message")]) for response in responses if not response.is_success()]

    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    put_large_objects(cluster, 300, 200 * KIB)
    for first_server in 4, 8, 12:
        cluster.stop_servers([3])
        run_program("cp", "-a", path, f"{path}.image")
        errors = list_errors_at_start()
        check_setup(not errors, "no error at a restart with the current disk", count_responses(errors))
        add_servers(cluster, range(first_server, first_server + 4))
        time.sleep(4)
        cluster.stop_servers([3])
        shutil.rmtree(path)
        os.rename(f"{path}.image", path)
        errors = list_errors_at_start()
        check_result(not errors, "no error at a restart with the image", count_responses(errors))
        cluster.require_healthy()


def test_unreadable_object_blocks_retirement(cluster: Cluster) -> None:
    """Removed servers must retire, also if one object has lost more than `parity` shards. In the control it has lost one."""
    for damaged_servers, check in ([0], check_setup), ([0, 1], check_result):
        cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
        put_large_objects(cluster, 1, 2 * MIB)
        for server in damaged_servers:
            for path in cluster.get_disk_path(server).glob("extents/*/*.container"):
                with path.open("r+b") as container:
                    container.write(bytes(512))
        add_servers(cluster, range(4, 8))
        check_setup(remove_servers(cluster, range(4)).returncode == 0, "`cluster remove` to succeed", describe_layout(cluster))
        check(wait_until(lambda: get_layout(cluster)["retired_servers"], 90, 1), "retired servers within 90 s", describe_layout(cluster))
        cluster.destroy_cluster()


def test_read_error_fails_disk_copy(cluster: Cluster) -> None:
    """`disk copy` must finish although one container is unreadable, because the set can rebuild it. A directory in its place gives the error."""
    for has_read_error, check in (False, check_setup), (True, check_result):
        cluster.start_cluster(4)
        put_large_objects(cluster, 1, 2 * MIB)
        if has_read_error:
            path = min(cluster.get_disk_path(3).glob("extents/*/*.container"))
            path.unlink()
            path.symlink_to(cluster.get_disk_path(3) / "log")
        check(start_disk_copy(cluster, 3, 8).wait(90) == 0, "exit code 0", read_copy_log(cluster, 3)[-300:])
        cluster.destroy_cluster()


def test_growth_reports_false_cause(cluster: Cluster) -> None:
    """During a growth without a fault, a healthy status must not say that a set needs a disk or lacks its write quorum."""

    def check_status() -> bool:
        """Returns True once a move has started or ended."""
        status = cluster.get_status()
        layout = status["layout"]
        cause = layout.get("cause", "")
        online_count = sum(disk["state"] == "online" for server in status["servers"] for disk in server["disks"] or [])
        if status["state"] == "healthy" and online_count == 12:
            check_result(not re.search("replace|quorum", cause), "no fault in the cause while all disks are online", cause)
        return bool(layout["moves"] or layout["settled"])

    for _ in range(4):  # The false cause lasts for about one second.
        cluster.start_cluster(6)
        cluster.require_command("cluster", "add", "--servers", 6, "--yes")
        cluster.start_servers(range(6, 12))
        check_setup(wait_until(check_status, 60, 0.05), "a move within 60 s", describe_layout(cluster))
        cluster.destroy_cluster()


def test_replaced_machine_with_same_address_runs(cluster: Cluster) -> None:
    """A replaced machine with erased disks must exit, also if its successor has its address. In the control, the ports differ."""
    for successor, check in (8, check_setup), (3, check_result):
        cluster.start_cluster(4)
        check_setup(start_disk_copy(cluster, 3, successor).wait(90) == 0, "`disk copy` to succeed", read_copy_log(cluster, 3)[-300:])
        cluster.processes.pop(3).wait(30)
        cluster.erase_disk(3)
        cluster.start_server(3)
        check(wait_until(lambda: cluster.has_exited(3), 20), "an exit within 20 s", cluster.read_log(3)[-200:])
        cluster.destroy_cluster()
