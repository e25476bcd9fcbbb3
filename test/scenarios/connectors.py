"""Scenarios for virtual hosts, the servers' own TLS, lifecycle scans and clients."""

import json
import os
import signal
import subprocess
import sys
import threading
import time

from cluster import Cluster, Skip, check_result, check_setup, map_concurrently, wait_until
from host import enter_mount_namespace, enter_network_namespace, require_programs, run_ip, run_program
from ordering import list_connections
from s3 import (
    ACCESS_KEY,
    BUCKET,
    SECRET_KEY,
    Request,
    build_bucket_request,
    build_bulk_delete,
    build_lifecycle_rule,
    open_connection,
    read_response,
    send_unsigned_get,
)
from tlsutil import SERVER_NAMES, create_authority, create_certificate, install_chain, send_tls_request, start_tls_cluster

# Prints a line just before the first DeleteObjects request.
S3FS_REMOVAL_SCRIPT = """
import s3fs, sys
filesystem = s3fs.S3FileSystem()
paths = sys.argv[2:] or filesystem.find(sys.argv[1])
filesystem.s3.meta.events.register("before-send.s3.DeleteObjects", lambda **_: print(flush=True))
filesystem.rm(paths)
"""


def test_server_name_is_taken_for_bucket(cluster: Cluster) -> None:
    """Path-style URLs, health checks and admin commands must work through a server's own host name, whatever s3.domains has.

    A configuration that is refused at the start is correct too. In the control, the host names are outside the domain."""
    enter_mount_namespace()
    hosts_path = cluster.directory.parent / "hosts"
    hosts_path.write_text("127.0.0.1 localhost node.storage.test\n")
    run_program("mount", "--bind", hosts_path, "/etc/hosts")
    headers = {"host": f"node.storage.test:{cluster.get_port(0)}"}
    for domain, check in ("s3.storage.test", check_setup), ("storage.test", check_result):
        cluster.initialize_cluster(4, extra_config=f"bind_address: 127.0.0.1\ns3:\n  allow_http: true\n  domains: [{domain}]\n")
        cluster.config_path.write_text(cluster.config_path.read_text().replace("hosts: [127.0.0.1]", "hosts: [node.storage.test]"))
        cluster.start_servers(range(4))
        is_started = wait_until(lambda: cluster.has_exited(0) or cluster.send_request(Request("PUT")).is_success(), 30)
        if check is check_result and cluster.has_exited(0) and "s3.domains" in cluster.read_log(0):
            return
        check_setup(is_started, "CreateBucket to succeed", cluster.read_log(0)[-300:])
        cluster.put_object("manifest", b"data")
        status = cluster.run_command("status", "--wait-healthy", "20s")
        download = cluster.send_request(Request("GET", "manifest", headers=headers))
        readiness = send_unsigned_get(cluster.get_port(0), "/-/health/ready", headers)
        check(
            download.body == b"data" and readiness.status == 200 and status.returncode == 0,
            f"three successes with domain={domain}",
            f"GET: {download}; readiness: {readiness}; `skerry status`: {(status.stdout + status.stderr)[:300]!r}",
        )
        cluster.destroy_cluster()


def test_unusable_renewal_replaces_certificate(cluster: Cluster) -> None:
    """Certificate files that every client rejects must not replace the current ones. The control has an expired leaf."""
    start_tls_cluster(cluster, 4)
    directory, names, past = cluster.directory, f"subjectAltName={SERVER_NAMES}", "20210101000000Z"
    create_authority(directory, "expired-intermediate", "root", not_after=past)
    create_certificate(directory, "expired-leaf", "intermediate", names, not_after=past)
    create_certificate(directory, "new-leaf", "expired-intermediate", names)
    create_certificate(directory, "other-host", "intermediate", "subjectAltName=DNS:other.test")
    failures = {}
    for chain in ["expired-leaf", "intermediate"], ["new-leaf", "expired-intermediate"], ["other-host", "intermediate"]:
        install_chain(directory, ["leaf", "intermediate"])
        check_setup(wait_until(lambda: send_tls_request(cluster, Request("HEAD")).is_success(), 5), "a valid chain to work", "errors")
        install_chain(directory, chain)
        time.sleep(2)
        response = send_tls_request(cluster, Request("HEAD"))
        if not response.is_success():
            failures["+".join(chain)] = f"{str(response)[-110:]}; is_healthy={cluster.is_healthy()}"
    check_setup("expired-leaf+intermediate" not in failures, "the control to keep the certificate", failures)
    check_result(not failures, "HeadBucket to succeed after each renewal", failures)


def test_expiring_intermediate_is_not_reported(cluster: Cluster) -> None:
    """When a certificate of the served chain expires and clients reject the server, the status must have a problem."""
    expiry_time = time.time() + 20
    start_tls_cluster(cluster, 4, not_after=time.strftime("%Y%m%d%H%M%SZ", time.gmtime(expiry_time)))
    time.sleep(expiry_time + 5 - time.time())
    response = send_tls_request(cluster, Request("HEAD"))
    check_setup(b"expired" in response.body, "the client to reject the expired chain", response)
    result = cluster.run_command("status", "--json")
    check_result("certificate_invalid" in result.stdout, "the problem certificate_invalid", f"is_healthy={cluster.is_healthy()}, exit code {result.returncode}")


def test_partly_disconnected_scanner_is_not_replaced(cluster: Cluster) -> None:
    """A lifecycle scanner that reaches no quorum must be replaced within 20 s. In the control it reaches no peer, and then only server1."""
    require_programs("setpriv")
    user_id = 61234
    for reachable_servers, check in ([], check_setup), ([1], check_result):
        enter_network_namespace()
        cluster.initialize_cluster(8)
        cluster.start_server(0, f"setpriv --reuid {user_id} --inh-caps +dac_override,+fowner --ambient-caps +dac_override,+fowner".split())
        cluster.start_servers(range(1, 8))
        cluster.create_bucket()
        for index in range(100):
            cluster.put_object(f"key{index}", b"data")
        kept_ports = {(remote, local) for server in reachable_servers for local, remote in list_connections(cluster, server)}
        run_ip(
            "rule add priority 100 lookup local",
            *(f"rule add priority 1 sport {local} dport {remote} lookup local" for local, remote in kept_ports & list_connections(cluster, 0)),
            f"rule add priority 2 uidrange {user_id}-{user_id} blackhole",
            "rule del priority 0",
        )
        time.sleep(6)
        cluster.require_success(build_lifecycle_rule(), server=2)

        def count_keys() -> int:
            return len(cluster.require_success(Request("GET"), server=2).find_all("Key"))

        check(wait_until(lambda: count_keys() == 0, 70, 1), f"no key after 70 s with reachable_servers={reachable_servers}", f"{count_keys()} keys")
        cluster.destroy_cluster()


def start_s3fs_removal(cluster: Cluster, *paths: str) -> subprocess.Popen[bytes]:
    """Removes paths, or every object, through server0, and returns at the first request. S3FS_PYTHON names an interpreter that has s3fs."""
    interpreter = os.environ.get("S3FS_PYTHON", sys.executable)
    if subprocess.run([interpreter, "-c", "import s3fs"], capture_output=True).returncode != 0:
        raise Skip("needs the Python package s3fs")
    environment = os.environ | {
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{cluster.get_port(0)}",
    }
    process = subprocess.Popen([interpreter, "-c", S3FS_REMOVAL_SCRIPT, BUCKET, *paths], env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    check_setup(process.stdout and process.stdout.readline(), "s3fs to send DeleteObjects", "an earlier exit")
    return process


def test_s3fs_removal_without_quorum(cluster: Cluster) -> None:
    """Without quorum, s3fs's rm must raise an error. It ignores the errors of single keys in a 200 response."""
    cluster.start_cluster(4)
    for stopped_servers, check in ([3], check_setup), ([2, 3], check_result):
        cluster.put_object("manifest", b"data")
        cluster.stop_servers(stopped_servers)
        exit_code = start_s3fs_removal(cluster, f"{BUCKET}/manifest").wait()
        cluster.start_servers(stopped_servers)
        cluster.require_healthy()
        response = cluster.get_object("manifest")
        check(exit_code != 0 or response.status == 404, "an error or a deleted object", f"exit code {exit_code}, GET: {response}")


def test_s3fs_removal_through_paused_gateway(cluster: Cluster) -> None:
    """After a pause of its gateway, s3fs's rm must have deleted every object or raise an error. No other client writes."""
    cluster.start_cluster(8)
    for pause_seconds, check in (1, check_setup), (6, check_result), (6, check_result):
        cluster.load_objects(12000, 1)
        removal = start_s3fs_removal(cluster)
        time.sleep(0.3)
        cluster.signal_servers([0], signal.SIGSTOP)
        time.sleep(pause_seconds)
        cluster.signal_servers([0], signal.SIGCONT)
        exit_code, key_count = removal.wait(), len(cluster.list_keys())
        check(exit_code != 0 or key_count == 0, f"an error or no object with pause_seconds={pause_seconds}", f"exit code {exit_code}, {key_count} objects")


def test_self_copy_erases_concurrent_tags(cluster: Cluster) -> None:
    """A copy onto its own key must keep the tags of a concurrent PUT or tag change, or fail. In the control, its policy allows tags."""
    cluster.start_cluster(4)
    tagging_document = b"<Tagging><TagSet><Tag><Key>retain</Key><Value>true</Value></Tag></TagSet></Tagging>"
    policy_path = cluster.directory / "policy.json"
    for tag_actions, check in (["s3:GetObjectTagging", "s3:PutObjectTagging"], check_setup), ([], check_result):
        statement = {"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject", *tag_actions], "Resource": f"arn:aws:s3:::{BUCKET}/*"}
        policy_path.write_text(json.dumps({"Version": "2012-10-17", "Statement": [statement]}))
        credentials = cluster.create_key("--role", "read-write", "--policy", policy_path)
        copy_headers = {"x-amz-copy-source": f"{BUCKET}/sample", "x-amz-metadata-directive": "REPLACE"}
        self_copy = Request("PUT", "sample", headers=copy_headers, **credentials)
        writes = {
            "PutObject": Request("PUT", "sample", b"version 2", headers={"x-amz-tagging": "retain=true"}),
            "PutObjectTagging": Request("PUT", "sample", tagging_document, {"tagging": ""}),
        }
        loss_counts = dict.fromkeys(writes, 0)
        for operation, write in list(writes.items()) * 200:
            cluster.put_object("sample", b"version 1")
            _, response = map_concurrently(lambda arguments: cluster.send_request(*arguments), [(self_copy, 0), (write, 1)])
            tag_names = cluster.require_success(Request("GET", "sample", query={"tagging": ""})).find_all("Key")
            loss_counts[operation] += response.is_success() and not tag_names
        check(not any(loss_counts.values()), f"no lost tag in 200 trials each with tag_actions={tag_actions}", loss_counts)


def test_put_without_framing_empties_object(cluster: Cluster) -> None:
    """A PUT with neither Content-Length nor Transfer-Encoding must store its body or be refused, as with S3's 411."""
    cluster.start_cluster(4)
    request = Request("PUT", "manifest", b"version 2")
    for removed_header, check in (b"", check_setup), (b"content-length: 9\r\n", check_result):
        cluster.put_object("manifest", b"version 1")
        with open_connection(cluster.get_port(0)) as connection:
            connection.sendall(request.encode_head(cluster.get_port(0)).replace(removed_header, b"") + request.body)
            response = read_response(connection)
        expected_body, actual_body = request.body if response.is_success() else b"version 1", cluster.get_object("manifest").body
        check(actual_body == expected_body, f"{expected_body!r} after status {response}", actual_body)


def test_empty_size_filter_deletes_objects(cluster: Cluster) -> None:
    """A rule with an empty ObjectSizeGreaterThan must get 400. The control has another text that is not a number."""
    cluster.start_cluster(4)
    cluster.put_object("manifest", b"data")
    for size_text, check in ("x", check_setup), ("", check_result):
        rule = (
            f"<Rule><Status>Enabled</Status><Filter><ObjectSizeGreaterThan>{size_text}</ObjectSizeGreaterThan></Filter>"
            "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>"
        )
        response = cluster.send_request(build_bucket_request("PUT", "lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"))
        is_deleted = response.is_success() and wait_until(lambda: not cluster.list_keys(), 30)
        check(response.status == 400, f"400 for size_text={size_text!r}", f"{response}, is_deleted={is_deleted}")


def test_bulk_deletion_ignores_repeated_elements(cluster: Cluster) -> None:
    """An Object with two Key or two ETag elements must be refused. The control has one ETag that does not match."""
    cluster.start_cluster(4)
    deleted_keys = {}
    for elements in "<ETag>0</ETag>", "<ETag>0</ETag><ETag>*</ETag>", "<Key>second</Key>":
        for key in "first", "second":
            cluster.put_object(key, b"data")
        cluster.send_request(build_bulk_delete(["first"], elements))
        deleted_keys[elements] = {"first", "second"} - set(cluster.list_keys())
    check_setup(not deleted_keys["<ETag>0</ETag>"], "no deletion in the control", deleted_keys)
    check_result(not any(deleted_keys.values()), "no deletion", deleted_keys)


def test_hung_certificate_blocks_start_and_status(cluster: Cluster) -> None:
    """A hung certificate file, here a FIFO, must block neither `skerry status` nor a starting server's exit. The control has no file."""
    start_tls_cluster(cluster, 4, "  drain_timeout: 1s\n")
    certificate_path = cluster.directory / "tls.crt"
    for break_file, check in (os.remove, check_setup), (os.mkfifo, check_result):
        break_file(certificate_path)
        cluster.stop_servers([0])
        cluster.start_server(0)
        status = subprocess.Popen([cluster.binary, "status"], env=cluster.environment, stdout=subprocess.DEVNULL)
        time.sleep(3)
        response = send_tls_request(cluster, Request("HEAD"), timeout=8)
        cluster.signal_servers([0], signal.SIGTERM)
        has_exited, has_status_ended = wait_until(lambda: cluster.has_exited(0), 15), wait_until(lambda: status.poll() is not None, 10)
        status.kill()
        check(has_exited and has_status_ended, "both processes to end", f"{has_exited=}, {has_status_ended=}, HeadBucket: {response}")


def test_paused_gateway_refuses_single_keys(cluster: Cluster) -> None:
    """DeleteObjects requests whose gateway pauses while they run must delete all keys, or fail as a whole so that clients retry."""
    cluster.start_cluster(8)
    for pause_seconds, check in (1, check_setup), (6, check_result):
        cluster.load_objects(4000, 1)
        keys = cluster.list_keys()
        threading.Timer(0.05, cluster.signal_servers, ([0], signal.SIGSTOP)).start()
        threading.Timer(0.05 + pause_seconds, cluster.signal_servers, ([0], signal.SIGCONT)).start()
        responses = map_concurrently(cluster.send_request, [build_bulk_delete(keys[start : start + 1000]) for start in range(0, len(keys), 1000)])
        error_count = sum(len(response.find_all("Error")) for response in responses if response.status == 200)
        check(error_count == 0, f"no error in a 200 response with pause_seconds={pause_seconds}", f"error_count={error_count}")
