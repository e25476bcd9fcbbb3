"""Scenarios that run the commands of docs/ and the configuration of packaging/ as written. A correction of those files can fix them."""

import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from copyscript import define_copy_script
from host import find_source_file, require_programs, start_proxy
from s3 import ACCESS_KEY, MIB, SECRET_KEY, Request, Response, build_bulk_delete, send_request


def list_shell_blocks(text: str) -> list[str]:
    return re.findall(r"```sh\n(.*?)```", text, re.S)


def extract_commands(cluster: Cluster, page: str, heading: str) -> str:
    """Returns the first sh block below heading in docs/page."""
    blocks = list_shell_blocks(find_source_file(cluster, f"docs/{page}").read_text().partition(f"# {heading}\n")[2])
    check_setup(blocks, f"an sh block below the heading {heading!r} of docs/{page}", "none")
    return blocks[0]


def write_inventory(cluster: Cluster, minio_directory: str = "minio-data") -> list[str]:
    """Runs the step of migration.md that precedes Switch, and returns the paths of its files."""
    commands = extract_commands(cluster, "migration.md", "List MinIO's disks")
    subprocess.run(["bash", "-ec", commands], cwd=cluster.directory / minio_directory, env=os.environ | {"HOME": str(cluster.directory)}, check=True)
    return [str(path) for path in cluster.directory.glob("genomes.*.keys")]


def run_commands(cluster: Cluster, commands: str, **variables: str) -> subprocess.CompletedProcess[str]:
    """Runs commands with the `skerry` command, the mc aliases and the rclone remotes that the manual names."""
    environment = {"PATH": os.environ["PATH"], "HOME": str(cluster.directory), "AWS_EC2_METADATA_DISABLED": "true"} | variables
    environment |= {name: value for name, value in cluster.environment.items() if name.startswith("SKERRY_")}
    for name, server in ("skerry", 0), ("minio", AUXILIARY_SERVER), ("backup", AUXILIARY_SERVER):
        address = f"127.0.0.1:{cluster.get_port(server)}"
        environment[f"MC_HOST_{name}"] = f"http://{ACCESS_KEY}:{SECRET_KEY}@{address}"
        remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": f"http://{address}", "ACCESS_KEY_ID": ACCESS_KEY, "SECRET_ACCESS_KEY": SECRET_KEY}
        environment |= {f"RCLONE_CONFIG_{name.upper()}_{option}": value for option, value in remote.items()}
    with define_copy_script(cluster, environment) as definition:
        result = subprocess.run(
            ["bash", "-ec", definition + 'skerry() { "$0" "$@"; }\n' + commands, cluster.binary],
            cwd=cluster.directory,
            env=environment,
            capture_output=True,
            text=True,
        )
    check_setup(result.returncode != 127, "every program of the commands on PATH", result.stderr[-300:])
    return result


def start_minio(cluster: Cluster) -> int:
    """Returns the port of a MinIO server that has the bucket."""
    port = cluster.get_port(AUXILIARY_SERVER)
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(cluster.directory),
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CI_CD": "on",
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
    }
    subprocess.Popen(
        ["minio", "server", "--address", f"127.0.0.1:{port}", cluster.directory / "minio-data"],
        env=environment,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    check_setup(wait_until(lambda: send_request(port, Request("PUT")).is_success(), 30), "MinIO to start within 30 s", "no bucket")
    return port


def test_migration_keeps_stale_object(cluster: Cluster) -> None:
    """After the steps Copy and Switch of migration.md, an object that was overwritten during its copy must be current or be reported."""
    require_programs("minio", "mc", "rclone")
    copy_commands, switch_commands = (extract_commands(cluster, "migration.md", heading) for heading in ("Copy", "Switch"))
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    old_body, new_body = b"A" * 100_000, b"B" * 100_000
    response = send_request(minio_port, Request("PUT", "manifest", old_body))
    check_setup(response.is_success(), "the first PUT to succeed", response)
    with ThreadPoolExecutor() as pool:
        copy = pool.submit(run_commands, cluster, copy_commands, MC_LIMIT_UPLOAD="10KiB", RCLONE_BWLIMIT="10Ki")  # takes about 10 s
        time.sleep(4)
        response = send_request(minio_port, Request("PUT", "manifest", new_body))
        check_setup(response.is_success() and not copy.done(), "an overwrite during the copy", response)
    check_setup(copy.result().returncode == 0, "the step Copy to succeed", copy.result().stderr[-300:])
    write_inventory(cluster)
    switch = run_commands(cluster, switch_commands)
    stored = cluster.get_object("manifest")
    check_result(
        stored.body == new_body or "manifest" in switch.stdout + switch.stderr,
        "the new body, or output that names the object",
        f"{stored}; the step Switch exits with {switch.returncode} and does not name it",
    )


def test_restore_skips_multipart_object(cluster: Cluster) -> None:
    """The step Restore of backup.md must restore a multipart object that was overwritten with other content of the same size."""
    require_programs("minio", "rclone")
    backup_commands, restore_commands = (extract_commands(cluster, "backup.md", heading) for heading in ("Back up", "Restore"))
    cluster.start_cluster(4)
    start_minio(cluster)
    cluster.require_success(cluster.upload_parts("sample.bam", [b"A" * 5 * MIB, b"A"]))
    backup = run_commands(cluster, backup_commands)
    check_setup(backup.returncode == 0, "the step Back up to succeed", backup.stderr[-300:])
    cluster.require_success(cluster.upload_parts("sample.bam", [b"X" * 5 * MIB, b"X"]))
    restore = run_commands(cluster, restore_commands, RESTORE_TIME="latest")
    stored = cluster.get_object("sample.bam")
    check_result(stored.body == b"A" * (5 * MIB + 1), "the original body", f"{stored}; the step Restore exits with {restore.returncode}")


def test_audit_query_misses_bulk_delete(cluster: Cluster) -> None:
    """One of the queries for raw/a.bam in audit.md must show the access key that deleted it with DeleteObjects."""
    require_programs("jq")
    blocks = list_shell_blocks(find_source_file(cluster, "docs/audit.md").read_text())
    queries = "".join(block for block in blocks if "raw/a.bam" in block).replace("/var/lib/skerry/audit", str(cluster.audit_directory))
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    credentials = cluster.create_key("--role", "read-write")
    cluster.put_object("raw/a.bam", b"reads")
    cluster.require_success(Request("GET", "raw/a.bam"))
    cluster.require_success(build_bulk_delete(["raw/a.bam"], **credentials))
    time.sleep(1)
    result = run_commands(cluster, queries)
    check_setup(ACCESS_KEY in result.stdout, "the queries to show the key that read the object", result.stderr[-300:])
    operations = re.findall(r'"operation": ?"(\w+)"', result.stdout)
    check_result(credentials["access_key"] in result.stdout, "the key of the DeleteObjects request", f"only the operations {operations}")


def test_proxy_holds_reads_of_stalled_server(cluster: Cluster) -> None:
    """Behind packaging/haproxy.cfg, every GET must get a response within 20 s while one server is paused."""
    require_programs("haproxy")
    proxy_port = cluster.get_port(AUXILIARY_SERVER)
    cluster.start_cluster(4)
    cluster.put_object("manifest", b"body")
    start_proxy(cluster, f"127.0.0.1:{proxy_port}", [f"127.0.0.1:{cluster.get_port(server)}" for server in range(4)])

    def get_manifest(_: object = None) -> Response:
        return send_request(proxy_port, Request("GET", "manifest"), timeout=20)

    check_setup(wait_until(lambda: get_manifest().is_success(), 10), "a GET through HAProxy to succeed", "errors for 10 s")
    cluster.signal_servers([3], signal.SIGSTOP)
    responses = map_concurrently(get_manifest, range(16), 16)
    control = get_manifest()
    check_setup(control.is_success(), "a later GET to succeed during the pause", control)
    check_result(all(response.status for response in responses), "16 responses within 20 s", count_responses(responses))
