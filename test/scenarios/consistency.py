"""Scenarios in which acknowledged data is lost or becomes unavailable."""

import collections
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import enter_mount_namespace, enter_network_namespace, require_programs, run_ip, run_program, start_proxy
from s3 import BUCKET, KIB, MIB, Request, Response, build_lifecycle_rule, open_connection, read_response, write_request

# These addresses exist only in the private network namespaces of link-outage-overwrite.
CLUSTER_ADDRESS, ISOLATED_ADDRESS = "192.0.2.1", "192.0.2.2"


def create_isolated_host() -> list[str]:
    """Attaches a second network namespace to a bridge through the link `port`. Returns the command prefix that enters it."""
    process = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo started && exec sleep infinity"], stdout=subprocess.PIPE)
    check_setup(process.stdout and process.stdout.readline(), "a second network namespace", "unshare failed")
    prefix = ["nsenter", "--net", "--target", str(process.pid)]
    run_ip(
        "link add name switch type bridge",
        f"address add {CLUSTER_ADDRESS}/24 dev switch",
        # The spare link keeps the bridge up while `port` is detached.
        "link add name spare0 type veth peer name spare1",
        "link set spare0 master switch up",
        "link set spare1 up",
        "link set switch address 02:00:00:00:00:01 up",
        f"link add name port type veth peer name eth0 netns {process.pid}",
        "link set port master switch up",
    )
    run_ip("link set lo up", f"address add {ISOLATED_ADDRESS}/24 dev eth0", "link set eth0 up", prefix=prefix)
    return prefix


def test_link_outage_overwrite(cluster: Cluster) -> None:
    """A write that its client abandoned during a link outage must not replace a later, acknowledged write.

    The client's kernel still retransmits the request after the socket is closed. A fix must also pass skewed-client."""
    isolated_server, client_timeout, outage_seconds = 7, 10, 20
    require_programs("haproxy", "nsenter", "unshare")
    enter_network_namespace()
    isolated_prefix = create_isolated_host()
    cluster.initialize_cluster(8, extra_config="s3: {allow_http: true}\nbind_address: 0.0.0.0\n")
    isolated_port, proxy_port = cluster.get_port(isolated_server), cluster.get_port(AUXILIARY_SERVER)
    config = cluster.config_path.read_text()
    config = config.replace(f"[127.0.0.1], s3_port: {isolated_port}", f"[{ISOLATED_ADDRESS}], s3_port: {isolated_port}")
    cluster.config_path.write_text(config.replace("127.0.0.1", CLUSTER_ADDRESS))
    cluster.start_servers(range(isolated_server))
    cluster.start_server(isolated_server, isolated_prefix)
    cluster.create_bucket()
    start_proxy(cluster, f"127.0.0.1:{proxy_port}", [f"{ISOLATED_ADDRESS}:{isolated_port}"])
    start_proxy(cluster, f"{ISOLATED_ADDRESS}:{proxy_port}", [f"{CLUSTER_ADDRESS}:{cluster.get_port(0)}"], isolated_prefix)
    time.sleep(2)

    routes = {
        "direct": (ISOLATED_ADDRESS, isolated_port),
        "outage-behind-proxy": ("127.0.0.1", proxy_port),
        "outage-before-proxy": (ISOLATED_ADDRESS, proxy_port),
    }
    writes: list[Request]
    writes, connections = [], {}
    for route, (address, port) in routes.items():
        for method, size in [("PUT", 100), ("PUT", 8 * KIB), ("DELETE", 0)] * 4:
            key = f"{route}/{method}-{size}/{len(writes)}"
            writes.append(Request(method, key, b"1" * size))
            connections[key] = open_connection(port, client_timeout, address)
            write_request(connections[key], Request("PUT", key, b"version 0"))
            response = read_response(connections[key])
            check_setup(response.is_success(), f"the first PUT of key={key} to succeed", response)

    def abandon_and_overwrite(write: Request) -> None:
        with connections[write.key] as connection:
            write_request(connection, write)
            check_setup(not read_response(connection).is_success(), "no acknowledgment during the outage", write.key)
        cluster.require_success(write)  # the retry, through another server
        cluster.put_object(write.key, b"version 2")

    def list_undone_keys() -> list[str]:
        return [key for key, body in read_bodies(cluster, list(connections)).items() if body != b"version 2"]

    run_ip("link set port nomaster")
    outage_end = time.monotonic() + outage_seconds
    map_concurrently(abandon_and_overwrite, writes, len(writes))
    time.sleep(max(0, outage_end - time.monotonic()))
    run_ip("link set port master switch")
    wait_until(list_undone_keys, outage_seconds + 10)
    time.sleep(2)
    undone_counts = collections.Counter(key.rpartition("/")[0] for key in list_undone_keys())
    check_result(
        not undone_counts,
        "version 2 of every key",
        f"{undone_counts.total()} of {len(writes)} acknowledged writes were undone (route/method-size: {dict(undone_counts)})",
    )


def test_skewed_client(cluster: Cluster) -> None:
    """Clients whose clocks are 10 minutes behind, right and 10 minutes ahead can overwrite one key in turn.

    This passes at 0e13b4f and must keep passing: the signing time alone does not show that a request was delayed."""
    server_count, backoff_seconds = 8, [0, 0.5, 1, 2, 4]
    clock_offsets = [0, -600, 600, 0, 600, -600]  # Each client follows each of the other two.
    cluster.start_cluster(server_count)

    def send_with_retries(request: Request) -> Response:
        """As in the AWS SDKs, each attempt has a new signature."""
        for delay in backoff_seconds:
            time.sleep(delay)
            if (response := cluster.send_request(request, random.randrange(server_count))).status != 503:
                break
        return response

    for index, clock_offset in enumerate(clock_offsets * 5):
        body = f"version {index}".encode()
        response = send_with_retries(Request("PUT", "manifest", body, clock_offset=clock_offset))
        check_result(response.is_success(), f"a PUT with clock_offset={clock_offset} s to succeed in {len(backoff_seconds)} attempts", response)
        response = send_with_retries(Request("GET", "manifest", clock_offset=clock_offset))
        check_result(response.body == body, f"{body!r} after its PUT with clock_offset={clock_offset} s", response)


def read_bodies(cluster: Cluster, keys: list[str], server: int = 0) -> dict[str, bytes | None]:
    """Returns the bodies by key, with None for an absent key."""
    responses = cluster.get_objects(keys, server)
    errors = count_responses(response for response in responses.values() if response.status not in (200, 404))
    check_setup(not errors, "200 or 404 for every GET", errors)
    return {key: response.body if response.status == 200 else None for key, response in responses.items()}


def start_with_full_disks(cluster: Cluster) -> list[str]:
    """Fills 3 disks of a set with parity 2. Returns keys that were written before, with the body `acknowledged`."""
    enter_mount_namespace()
    cluster.initialize_cluster(8, parity=2)
    paths = [cluster.get_disk_path(server) for server in (5, 6, 7)]
    for path in paths:
        formatted_path = path.rename(path.with_name("formatted"))
        path.mkdir()
        run_program("mount", "-t", "tmpfs", "-o", "size=128m", "none", path)
        shutil.copytree(formatted_path, path, dirs_exist_ok=True)
    cluster.start_servers(range(8))
    cluster.create_bucket()
    keys = [f"manifest{index}" for index in range(20)]
    for key in keys:
        cluster.put_object(key, b"acknowledged")
    for path in paths:
        run_program("fallocate", "--length", shutil.disk_usage(path).free - 12 * MIB, path / "filler")
    time.sleep(12)  # for every server to learn that the disks are full
    outage = cluster.get_status()["sets"][0].get("outage")
    check_setup(outage == "no_space", "the outage no_space", outage)
    return keys


def test_refused_507_applies(cluster: Cluster) -> None:
    """A PUT that is refused with 507, long after the disks have become full, must leave the object unchanged."""
    keys = start_with_full_disks(cluster)
    responses = {key: cluster.send_request(Request("PUT", key, b"refused " * KIB)) for key in keys}
    refused_keys = [key for key in keys if responses[key].status == 507]
    check_setup(refused_keys, "507 for a PUT", count_responses(responses.values()))
    changed = [response for response in cluster.get_objects(refused_keys, server=1).values() if response.body != b"acknowledged"]
    check_result(not changed, f"the acknowledged version of {len(refused_keys)} keys", count_responses(changed))


def test_refused_507_exhausts_reserve(cluster: Cluster) -> None:
    """PUTs that are refused with 507 must not use up the reserve of the full disks, so that GET and LIST fail."""
    body = b"refused " * 15 * KIB
    keys = start_with_full_disks(cluster)

    def write_and_read(key: str) -> None:
        cluster.send_request(Request("PUT", key, body))
        cluster.send_request(Request("HEAD", key))

    map_concurrently(write_and_read, [f"index/{index}" for index in range(672)], 16)
    time.sleep(5)
    responses = [cluster.send_request(Request("PUT", key, body)) for key in keys]
    check_setup(all(response.status == 507 for response in responses), "507 for every PUT", count_responses(responses))
    failures = [response for response in cluster.get_objects(keys).values() if not response.is_success()]
    listing = cluster.send_request(Request("GET", query={"prefix": "manifest"}))
    check_result(
        not failures and listing.is_success(),
        f"GET and LIST of {len(keys)} acknowledged objects to succeed",
        f"failed GETs {count_responses(failures)}, LIST {listing}",
    )


def test_failed_write_resurfaces(cluster: Cluster) -> None:
    """If a read 15 s after an unanswered write shows that it did not apply, it must not apply later."""
    cluster.start_cluster(8)
    writes = []
    for index in range(48):
        for kind, method, body in ("delete", "DELETE", b""), ("empty", "PUT", b""), ("manifest", "PUT", b"unanswered"):
            etag = cluster.put_object(f"{kind}/{index}", b"acknowledged").headers["etag"]
            writes.append(Request(method, f"{kind}/{index}", body, headers={"if-match": etag}))
    cluster.signal_servers(range(1, 8), signal.SIGSTOP)
    responses = map_concurrently(lambda write: cluster.send_request(write, timeout=1), writes, len(writes))
    check_setup(not any(response.is_success() for response in responses), "no acknowledgment", count_responses(responses))
    cluster.stop_servers(range(8))

    keys = [write.key for write in writes]
    cluster.start_servers(range(1, 8))
    time.sleep(15)
    observed_bodies = read_bodies(cluster, keys, server=1)

    def list_changed_keys() -> list[str]:
        return [key for key, body in read_bodies(cluster, keys, server=1).items() if body != observed_bodies[key]]

    cluster.start_server(0)
    cluster.require_healthy()
    wait_until(list_changed_keys, 10)
    changed_counts = collections.Counter(key.partition("/")[0] for key in list_changed_keys())
    check_result(not changed_counts, "the versions that were read without server0", f"writes that applied after its return: {dict(changed_counts)}")


def count_unread_peer_bytes(cluster: Cluster) -> int:
    peer_ports = {cluster.get_port(server) + 1 for server in cluster.processes}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return sum(int(row[4].split(":")[1], 16) for row in rows if {int(address.split(":")[1], 16) for address in row[1:3]} & peer_ports)


def pause_peers_during_batch(cluster: Cluster, server: int, peers: Sequence[int]) -> bool:
    """Runs server and peers in turn. Returns True once the paused peers have a batch of deletions in their sockets."""
    min_batch_bytes = 8000
    for _ in range(40):
        for paused, running in ([server], peers), (peers, [server]):
            cluster.signal_servers(paused, signal.SIGSTOP)
            cluster.signal_servers(running, signal.SIGCONT)
            time.sleep(0.04)
        if count_unread_peer_bytes(cluster) > min_batch_bytes:
            return True
    return False


def test_lifecycle_late_deletion(cluster: Cluster) -> None:
    """An object that is readable 10 s after its lifecycle rule was removed must not be deleted by that rule later."""
    scanning_server, peers = 0, range(1, 8)
    cluster.start_cluster(8)
    keys = [f"data/{index:05}" for index in range(3000)]
    map_concurrently(lambda key: cluster.put_object(key, b"result"), keys)
    cluster.require_success(build_lifecycle_rule())
    check_setup(wait_until(lambda: cluster.get_object(keys[0]).status == 404, 60, 0.002), "a lifecycle scan within 60 s", "no deletion")
    check_setup(pause_peers_during_batch(cluster, scanning_server, peers), "a batch of deletions from server0", "none")
    cluster.stop_servers(range(8))

    cluster.start_servers(peers)
    is_removed = wait_until(lambda: cluster.send_request(Request("DELETE", query={"lifecycle": ""}), server=1).is_success(), 30)
    check_setup(is_removed, "the removal of the rule within 30 s", "errors")
    time.sleep(10)
    readable_keys = [key for key, body in read_bodies(cluster, keys, server=1).items() if body]
    check_setup(readable_keys, "the crash to interrupt the scan", "every object is deleted")

    cluster.start_server(scanning_server)
    cluster.require_healthy()
    time.sleep(3)
    lost_count = sum(body is None for body in read_bodies(cluster, readable_keys, server=1).values())
    check_result(lost_count == 0, f"all {len(readable_keys)} objects to remain", f"{lost_count} return 404 after the return of server0")


def test_verified_damage_ignored(cluster: Cluster) -> None:
    """After `locate --verify` has found a damaged shard, the shard must be repaired or the state must not be healthy."""
    cluster.start_cluster(8, parity=2)
    cluster.put_object("sample.bam", os.urandom(8 * MIB))
    cluster.require_healthy()
    time.sleep(5)  # The first sweep of a new disk has ended by then.
    for server in 2, 3:
        for path in cluster.get_disk_path(server).glob("extents/*/*.container"):
            with path.open("r+b") as container:
                container.write(os.urandom(512))

    def has_damaged_shard() -> bool:
        output = cluster.run_command("locate", f"{BUCKET}/sample.bam", "--verify").stdout
        return "missing" in output or "corrupt" in output

    check_setup(has_damaged_shard(), "`locate --verify` to find the damage", "no missing or corrupt shard")
    time.sleep(30)
    state = cluster.get_status()["state"]
    is_ignored = state == "healthy" and has_damaged_shard()
    exit_code = cluster.run_command("can-stop", "server5").returncode
    cluster.stop_servers([5])
    check_result(
        not is_ignored,
        "a repair within 30 s, or a state other than healthy",
        f"damaged shards and state={state}; `can-stop server5` exits with {exit_code}, "
        f"and a GET without that server returns {cluster.get_object('sample.bam').status}",
    )
