"""Scenarios for the operator's procedures: rolling restart, backup, migration, disk replacement, rollback and conversion to encryption."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, count_responses, map_concurrently, parse_credentials, wait_until
from copyscript import define_copy_script
from host import build_commit, find_previous_binary, find_source_file, require_programs, start_released_cluster
from manual import write_inventory
from s3 import ACCESS_KEY, KIB, MIB, SECRET_KEY, Credentials, Request, Response, build_bucket_request, open_connection, read_response, send_request

COMPOSED_NAME, DECOMPOSED_NAME = "Jos\u00e9", "Jose\u0301"  # Unicode NFC, and NFD as in file names from macOS
# This header of MinIO replaces a delay of 20 minutes, after which the step Switch trusts the result of Verify.
OLD_MODIFICATION_TIME = {"x-minio-source-mtime": "2020-01-01T00:00:00Z"}
REMOVED_SERVERS, ADDED_SERVERS = range(4), range(4, 8)
# The previous release cannot load a policy with one of these. Each pattern matches only actions that it does not know.
NEW_ACTIONS = ["s3:GetObjectVersion", "s3:DeleteObjectVersion", "s3:PutBucketVersioning", "s3:PutBucketPolicy", "s3:GetObjectVer*", "s3:DeleteBucketPol*"]


def run_manual_step(cluster: Cluster, page: str, heading: str, **variables: str) -> subprocess.CompletedProcess[str]:
    """Runs the first sh block below heading in docs/page, with the mc aliases and rclone remotes that the manual names."""
    section = find_source_file(cluster, f"docs/{page}").read_text().partition(f"# {heading}\n")[2]
    blocks = re.findall(r"```sh\n(.*?)```", section, re.S)
    check_setup(blocks, f"an sh block below the heading {heading!r} of docs/{page}", "none")
    environment = {"PATH": os.environ["PATH"], "HOME": str(cluster.directory), "AWS_EC2_METADATA_DISABLED": "true"} | variables
    environment |= {name: value for name, value in cluster.environment.items() if name.startswith("SKERRY_")}
    for name, server in ("skerry", 0), ("minio", AUXILIARY_SERVER), ("backup", AUXILIARY_SERVER):
        address = f"127.0.0.1:{cluster.get_port(server)}"
        environment[f"MC_HOST_{name}"] = f"http://{ACCESS_KEY}:{SECRET_KEY}@{address}"
        remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": f"http://{address}", "ACCESS_KEY_ID": ACCESS_KEY, "SECRET_ACCESS_KEY": SECRET_KEY}
        environment |= {f"RCLONE_CONFIG_{name.upper()}_{option}": value for option, value in remote.items()}
    with define_copy_script(cluster, environment) as definition:
        result = subprocess.run(
            ["bash", "-ec", definition + 'skerry() { "$0" "$@"; }\n' + blocks[0], cluster.binary],
            cwd=cluster.directory,
            env=environment,
            capture_output=True,
            text=True,
        )
    check_setup(result.returncode != 127, "every program of the commands on PATH", result.stderr[-300:])
    return result


def require_manual_step(cluster: Cluster, page: str, heading: str, **variables: str) -> None:
    result = run_manual_step(cluster, page, heading, **variables)
    check_setup(result.returncode == 0, f"the step {heading!r} of docs/{page} to succeed", result.stderr[-300:])


def start_minio(cluster: Cluster) -> None:
    """Starts a MinIO server that has the bucket, on the port of AUXILIARY_SERVER."""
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


def list_missing_keys(cluster: Cluster, keys: list[str]) -> list[str]:
    """The expected body of each object is its key."""
    return [key for key, response in cluster.get_objects(keys).items() if response.body != key.encode()]


def test_rolling_restart_fails_slow_uploads(cluster: Cluster) -> None:
    """The restart loop of operations.md must not fail an upload that runs through another server."""
    server_count, upload_seconds, rates = 8, 45, [300 * KIB, 500 * KIB, 1000 * KIB]
    gateway = server_count - 1
    cluster.start_cluster(server_count, extra_config="s3:\n  drain_delay: 2s\n")

    def upload_slowly(bytes_per_second: int) -> Response:
        request = Request("PUT", f"sample{bytes_per_second}", os.urandom(bytes_per_second * upload_seconds))
        chunk_size, port = bytes_per_second // 10, cluster.get_port(gateway)
        with open_connection(port, 60) as connection:
            with contextlib.suppress(ConnectionError):
                connection.sendall(request.encode_head(port))
                for offset in range(0, len(request.body), chunk_size):
                    connection.sendall(request.body[offset : offset + chunk_size])
                    time.sleep(0.1)
            response = read_response(connection, "PUT")
        check_result(not response.is_success() or cluster.get_object(request.key, gateway).body == request.body, "the uploaded body", "other bytes")
        return response

    control = map_concurrently(upload_slowly, rates)
    check_setup(all(response.is_success() for response in control), "the uploads to succeed without restarts", count_responses(control))
    with ThreadPoolExecutor() as pool:
        uploads = pool.submit(map_concurrently, upload_slowly, rates)
        time.sleep(5)
        for server in range(gateway):
            cluster.require_command("drain", f"server{server}")
            cluster.require_command("can-stop", f"server{server}", "--wait", "1m")
            cluster.stop_servers([server], signal.SIGTERM)
            cluster.start_server(server)
            cluster.require_command("status", "--wait-healthy", "1m")
    failures = [response for response in uploads.result() if not response.is_success()]
    check_result(not failures, f"{len(rates)} successful uploads", f"{count_responses(failures)} {failures and failures[0].find_all('Message')}")


def test_migration_deletes_verified_objects(cluster: Cluster) -> None:
    """After the step Switch of migration.md has succeeded, Skerry must have every object of MinIO, whichever other key was deleted before."""
    require_programs("minio", "mc", "rclone")
    cluster.start_cluster(4)
    start_minio(cluster)
    control_key, trigger_key = f"control/{COMPOSED_NAME}/notes.txt", f"users/{DECOMPOSED_NAME}/notes.txt"
    kept_keys = [f"{prefix}/Joshua/sample{index}.bam" for prefix in ("control", "users") for index in range(100)]
    for key in control_key, trigger_key, *kept_keys:
        cluster.require_success(Request("PUT", key, key.encode(), headers=OLD_MODIFICATION_TIME), AUXILIARY_SERVER)
    require_manual_step(cluster, "migration.md", "Copy")

    def switch_after_deletion(key: str) -> tuple[subprocess.CompletedProcess[str], list[str]]:
        require_manual_step(cluster, "migration.md", "Verify")
        cluster.require_success(Request("DELETE", key), AUXILIARY_SERVER)
        write_inventory(cluster)
        return run_manual_step(cluster, "migration.md", "Switch"), list_missing_keys(cluster, kept_keys)

    switch, missing_keys = switch_after_deletion(control_key)
    check_setup(switch.returncode == 0 and not missing_keys, "a complete migration after the deletion of a key in NFC", missing_keys or switch.stderr[-300:])
    # A second switch is refused, so the trigger gets a migration of its own.
    cluster.delete_keys([trigger_key, *kept_keys])
    require_manual_step(cluster, "migration.md", "Copy")
    switch, missing_keys = switch_after_deletion(trigger_key)
    check_result(
        switch.returncode == 0 and not missing_keys,
        "every object of MinIO in Skerry",
        f"{len(missing_keys)} objects are missing, such as {missing_keys[:1]}; the last line is {switch.stdout.splitlines()[-1:]}",
    )


def test_migration_misses_reverted_version(cluster: Cluster) -> None:
    """After the step Switch of migration.md has succeeded, Skerry must have MinIO's current version, also if a newer one was removed after Verify."""
    require_programs("minio", "mc", "rclone")
    cluster.start_cluster(4)
    start_minio(cluster)
    versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    cluster.require_success(build_bucket_request("PUT", "versioning", versioning), AUXILIARY_SERVER)
    version_ids = {}
    for key in "overwritten", "reverted":
        cluster.require_success(Request("PUT", key, b"version 1", headers=OLD_MODIFICATION_TIME), AUXILIARY_SERVER)
        version_ids[key] = cluster.put_object(key, b"version 2", AUXILIARY_SERVER).headers["x-amz-version-id"]
    require_manual_step(cluster, "migration.md", "Copy")
    require_manual_step(cluster, "migration.md", "Verify")
    cluster.put_object("overwritten", b"version 1", AUXILIARY_SERVER)
    cluster.require_success(Request("DELETE", "reverted", query={"versionId": version_ids["reverted"]}), AUXILIARY_SERVER)  # as `mc undo` does
    write_inventory(cluster)
    switch = run_manual_step(cluster, "migration.md", "Switch")
    control, stored = cluster.get_object("overwritten"), cluster.get_object("reverted")
    check_setup(control.body == b"version 1", "the script to copy an overwritten object", control)
    check_result(
        switch.returncode != 0 or stored.body == b"version 1",
        "version 1, or a failure of the script",
        f"{stored}; the last line is {switch.stdout.splitlines()[-1:]}",
    )


def test_backup_mixes_two_versions(cluster: Cluster) -> None:
    """After a successful backup, a restore must give one whole version of an object that was overwritten during that backup."""
    require_programs("minio", "rclone")
    part_size, part_count = 10 * MIB, 30
    cluster.start_cluster(4, extra_config="heal:\n  garbage_grace: 2s\n")
    start_minio(cluster)
    cluster.require_success(cluster.upload_parts("sample.bam", [b"A" * part_size] * part_count))
    overwrite = cluster.upload_parts("sample.bam", [b"B" * part_size] * part_count)

    def count_mebibytes(server: int) -> dict[str, int]:
        body = cluster.get_object("sample.bam", server).body
        return {letter: body.count(letter.encode()) // MIB for letter in "AB"}

    total_mebibytes = part_size * part_count // MIB
    require_manual_step(cluster, "backup.md", "Back up")
    control = count_mebibytes(AUXILIARY_SERVER)
    check_setup(control["A"] == total_mebibytes, "a whole copy without an overwrite", control)
    for state_path in cluster.directory.glob("genomes.*"):
        state_path.unlink()  # The next run then copies every object.
    cluster.require_success(Request("DELETE", ".skerry-backup/manifest.jsonl.gz"), AUXILIARY_SERVER)  # the same for skerry-copy
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(run_manual_step, cluster, "backup.md", "Back up", RCLONE_BWLIMIT="30Mi")  # takes about 10 s
        time.sleep(4)
        cluster.require_success(overwrite)
        check_setup(not backup.done(), "an overwrite during the backup", "the backup had ended")
    if backup.result().returncode != 0:
        return
    require_manual_step(cluster, "backup.md", "Restore", RESTORE_TIME="latest")
    restored = count_mebibytes(0)
    check_result(
        total_mebibytes in restored.values(),
        f"{total_mebibytes} MiB of one version",
        f"MiB by version: {restored}; the backup and the restore both exit with 0",
    )


def test_backup_skips_unicode_variant(cluster: Cluster) -> None:
    """A successful backup and restore must return every object, also below two prefixes that differ only in their Unicode normalization."""
    require_programs("minio", "rclone")
    cluster.start_cluster(4)
    start_minio(cluster)
    control_keys = [f"linux/{COMPOSED_NAME}/sample.bam", f"macos/{DECOMPOSED_NAME}/sample.bam"]
    keys = [f"users/{name}/{origin}{index}.bam" for name, origin in ((COMPOSED_NAME, "linux"), (DECOMPOSED_NAME, "macos")) for index in range(10)]
    map_concurrently(lambda key: cluster.put_object(key, key.encode()), control_keys + keys)
    if run_manual_step(cluster, "backup.md", "Back up").returncode != 0:
        return
    cluster.delete_keys(control_keys + keys)
    require_manual_step(cluster, "backup.md", "Restore", RESTORE_TIME="latest")
    check_setup(not list_missing_keys(cluster, control_keys), "the objects whose prefix has one spelling", "404")
    missing_keys = list_missing_keys(cluster, keys)
    check_result(
        not missing_keys,
        f"all {len(keys)} objects",
        f"{len(missing_keys)} are missing, such as {missing_keys[:1]!a}; the backup and the restore both exit with 0",
    )


def test_backup_fails_beside_deletions(cluster: Cluster) -> None:
    """The backup script must complete and record deletions while clients create and delete temporary objects."""
    require_programs("minio", "rclone")
    cluster.start_cluster(4)
    start_minio(cluster)
    map_concurrently(lambda index: cluster.put_object(f"sample{index}", b"reads"), range(500))
    require_manual_step(cluster, "backup.md", "Back up")
    cluster.require_success(Request("DELETE", "sample0"))
    require_manual_step(cluster, "backup.md", "Back up")
    check_setup(cluster.get_object("sample0", AUXILIARY_SERVER).status == 404, "an idle bucket's backup to record a deletion", "200")
    cluster.require_success(Request("DELETE", "sample1"))

    def rotate_temporary_objects() -> None:
        for index in itertools.count():  # Each object exists for about 2 s.
            cluster.send_request(Request("PUT", f"temporary{index}", b"scratch"))
            cluster.send_request(Request("DELETE", f"temporary{index - 20}"))
            time.sleep(0.1)

    threading.Thread(target=rotate_temporary_objects, daemon=True).start()
    time.sleep(3)
    exit_codes = [run_manual_step(cluster, "backup.md", "Back up").returncode for _ in range(3)]
    stored = cluster.get_object("sample1", AUXILIARY_SERVER)
    check_result(
        0 in exit_codes and stored.status == 404,
        "a complete run, which records the deletion of sample1",
        f"exit codes {exit_codes}; the backup answers {stored} for sample1",
    )


def test_disk_replacement_fails_uploads(cluster: Cluster) -> None:
    """Uploads must succeed while one disk of a set is replaced, also after that set has purged a tombstone."""
    cluster.start_cluster(4, extra_config="heal:\n  garbage_grace: 1s\n  tombstone_age: 5s\n")
    body, disk_path = os.urandom(MIB), cluster.get_disk_path(3)

    def upload_until(deadline: float, index: int) -> list[Response]:
        responses = []
        while time.monotonic() < deadline:
            responses.append(cluster.send_request(Request("PUT", f"sample{index}", body), index % 2))
            time.sleep(0.005)
        return responses

    def list_failures_during_replacements() -> list[Response]:
        responses = []
        for _ in range(5):
            removed_path = disk_path.rename(cluster.directory / "removed-disk")
            disk_path.mkdir()
            time.sleep(1.5)
            with ThreadPoolExecutor() as pool:
                uploads = [pool.submit(upload_until, time.monotonic() + 1.5, index) for index in range(4)]
                time.sleep(0.2)
                cluster.require_command("disk", "replace", "server3", disk_path)
            responses += [response for upload in uploads for response in upload.result()]
            shutil.rmtree(removed_path)
            cluster.require_healthy()
        return [response for response in responses if not response.is_success()]

    control = list_failures_during_replacements()
    check_setup(not control, "no failure before the first purge", count_responses(control))
    cluster.put_object("deleted", b"body")
    cluster.require_success(Request("DELETE", "deleted"))
    check_setup(wait_until(lambda: cluster.sum_metric("skerry_gc_purged_tombstones_total") > 0, 60), "a purge within 60 s", "none")
    failures = list_failures_during_replacements()
    check_result(not failures, "no failed PUT in 5 replacements", f"{count_responses(failures)} {failures and failures[0].find_all('Message')}")


def get_disk_sets(cluster: Cluster) -> dict[str, int]:
    """Returns the set of each disk of server3, by the name of its directory."""
    return {os.path.basename(disk["path"]): disk["set"] for disk in cluster.list_disks() if disk["server"] == "server3"}


def exchange_mount_points(cluster: Cluster) -> None:
    """Restarts server3 with each of its two disks at the path of the other."""
    directory = cluster.get_disk_path(3).parent
    cluster.stop_servers([3], signal.SIGTERM)
    for source, destination in ("disk0", "unmounted"), ("disk1", "disk0"), ("unmounted", "disk1"):
        (directory / source).rename(directory / destination)
    cluster.start_server(3)
    cluster.require_healthy()


def test_replacement_takes_identity_of_intact_disk(cluster: Cluster) -> None:
    """After one disk was replaced while another was not mounted, both must enter service, in any order of the server's disks."""
    cluster.start_cluster(4, disk_count=2)
    map_concurrently(lambda index: cluster.put_object(f"sample{index}", b"reads"), range(50))
    directory = cluster.get_disk_path(3).parent

    def replace_beside_unmounted_disk() -> bool:
        cluster.stop_servers([3], signal.SIGTERM)
        cluster.erase_disk(3)
        (directory / "disk1").rename(directory / "unmounted")
        (directory / "disk1").mkdir()
        cluster.start_server(3)
        is_refused = cluster.run_command("disk", "replace", "server3", directory / "disk0").returncode != 0
        (directory / "unmounted").rename(directory / "disk1")
        if is_refused:
            time.sleep(3)
            cluster.require_command("disk", "replace", "server3", directory / "disk0")
        return cluster.wait_until_healthy(40)

    check_setup(replace_beside_unmounted_disk(), "a healthy cluster with the original order of the disks", cluster.get_status()["state"])
    exchange_mount_points(cluster)
    is_healthy = replace_beside_unmounted_disk()
    states = {os.path.basename(disk["path"]): disk["state"] for disk in cluster.list_disks() if disk["server"] == "server3"}
    check_result(is_healthy, "a healthy cluster within 40 s", f"the disks of server3 are {states}, although disk1 is intact")


def test_declare_lost_selects_wrong_set(cluster: Cluster) -> None:
    """`disk declare-lost` for a stopped server must apply to the set of the disk that was at PATH, in any order of the disks, or be refused."""
    cluster.start_cluster(4, disk_count=2)

    def declare_first_disk_lost() -> tuple[int, int | None]:
        time.sleep(3)  # A server may publish the sets of its paths asynchronously.
        expected_set = get_disk_sets(cluster)["disk0"]
        cluster.stop_servers([3])
        time.sleep(1)
        result = cluster.run_command("disk", "declare-lost", "server3", cluster.get_disk_path(3), "--yes", "--json")
        cluster.start_server(3)
        cluster.require_healthy()
        return expected_set, json.loads(result.stdout)["set"] if result.returncode == 0 else None

    expected_set, declared_set = declare_first_disk_lost()
    check_setup(declared_set in (expected_set, None), f"set {expected_set} with the original order of the disks", declared_set)
    exchange_mount_points(cluster)
    expected_set, declared_set = declare_first_disk_lost()
    check_result(declared_set in (expected_set, None), f"a declaration in set {expected_set}", f"exit code 0 and a declaration in set {declared_set}")


def test_disk_replace_erases_foreign_files(cluster: Cluster) -> None:
    """`disk replace` must refuse a directory with another program's files, also if they are below a directory named index."""
    cluster.start_cluster(4)
    disk_path = cluster.get_disk_path(3)

    def replace_with_foreign_file(relative_path: str) -> tuple[int, bool]:
        shutil.rmtree(disk_path.rename(cluster.directory / "removed-disk"))
        file_path = disk_path / relative_path
        file_path.parent.mkdir(parents=True)
        file_path.write_text("not a file of Skerry")
        return cluster.run_command("disk", "replace", "server3", disk_path).returncode, file_path.exists()

    control = replace_with_foreign_file("references/GRCh38.fa.bwt")
    check_setup(control == (1, True), "a refusal for the directory references", control)
    exit_code, is_kept = replace_with_foreign_file("index/GRCh38.fa.bwt")
    check_result(exit_code != 0 and is_kept, "a refusal that keeps index/GRCh38.fa.bwt", f"exit_code={exit_code}, is_kept={is_kept}")


def restart_servers_in_turn(cluster: Cluster, servers: Sequence[int]) -> None:
    for server in servers:
        cluster.stop_servers([server], signal.SIGTERM)
        cluster.start_server(server)
        cluster.require_healthy()


def test_retire_skips_reencryption(cluster: Cluster) -> None:
    """If `secret retire` removes secrets.previous.cluster_secret, the stored access keys must work without that secret."""
    cluster.start_cluster(4)
    cluster.put_object("sample", b"reads")
    credentials = cluster.create_key("--role", "read-only")

    def recover_cluster_secret(restarted_servers: Sequence[int]) -> tuple[int, Response]:
        """Follows "Lost cluster secret" in secrets.md. Step 2 reaches only restarted_servers."""
        config = cluster.config_path.read_text()
        old_secret = re.findall(r"cluster_secret: (\S+)", config)[0]
        config = config.replace(old_secret, f'"{os.urandom(32).hex()}"')
        cluster.config_path.write_text(config)
        cluster.restart_cluster()
        cluster.config_path.write_text(config.replace("\nsecrets:\n", f"\nsecrets:\n  previous:\n    cluster_secret: {old_secret}\n"))
        restart_servers_in_turn(cluster, restarted_servers)
        exit_code = cluster.run_command("secret", "retire").returncode
        cluster.restart_cluster()
        return exit_code, cluster.send_request(Request("GET", "sample", **credentials))

    exit_code, response = recover_cluster_secret(range(4))
    check_setup(exit_code == 0 and response.is_success(), "a working key after a complete step 2", f"exit_code={exit_code}, {response}")
    exit_code, response = recover_cluster_secret([1, 2, 3])
    check_result(
        response.is_success(),
        "a refusal or a re-encryption while server0 lacks the previous secret",
        f"`secret retire` exits with {exit_code}, and the access key then gets {response}",
    )


def replace_first_group(cluster: Cluster) -> None:
    """Adds server4 to server7 and removes server0 to server3, which keep running."""
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(ADDED_SERVERS)
    cluster.require_command("cluster", "wait")
    cluster.require_command("cluster", "remove", *(f"server{server}" for server in REMOVED_SERVERS), "--yes")
    cluster.require_command("cluster", "wait")


def test_rotation_beside_removed_server_loses_keys(cluster: Cluster) -> None:
    """A rotation of the cluster secret on all members must lose no access key, also while a removed server still runs."""
    cluster.start_cluster(4)
    cluster.put_object("sample", b"reads")
    credentials = cluster.create_key("--role", "read-only")
    replace_first_group(cluster)

    def rotate_cluster_secret() -> tuple[int, Response]:
        cluster.require_command("secret", "rotate", "cluster-secret")
        restart_servers_in_turn(cluster, ADDED_SERVERS)
        exit_code = cluster.run_command("secret", "retire").returncode
        cluster.stop_servers([server for server in REMOVED_SERVERS if server in cluster.processes])
        restart_servers_in_turn(cluster, ADDED_SERVERS)
        return exit_code, cluster.send_request(Request("GET", "sample", **credentials), ADDED_SERVERS[0])

    cluster.stop_servers(REMOVED_SERVERS)
    exit_code, response = rotate_cluster_secret()
    check_setup(exit_code == 0 and response.is_success(), "a working key with the removed servers stopped", f"exit_code={exit_code}, {response}")
    cluster.start_servers(REMOVED_SERVERS)
    time.sleep(5)
    exit_code, response = rotate_cluster_secret()
    check_result(response.is_success(), "a working access key", f"`secret retire` exits with {exit_code}, and the key then gets {response}")


def test_finalize_fails_beside_removed_server(cluster: Cluster) -> None:
    """`upgrade finalize` must succeed when all members run the new release, also while a removed server still runs."""
    current_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(4)
    cluster.binary = current_binary
    cluster.restart_cluster()
    replace_first_group(cluster)
    cluster.require_healthy()
    results = [cluster.run_command("upgrade", "finalize", "--yes") for _ in range(2)]
    cluster.stop_servers(REMOVED_SERVERS)
    cluster.require_command("upgrade", "finalize", "--yes")  # the control
    check_result(results[-1].returncode == 0, "the first or second run to finalize", results[-1].stderr)


def test_rollback_disables_access_key(cluster: Cluster) -> None:
    """An access key that is created before `upgrade finalize` must keep its permissions after a rollback, or its creation must be refused."""
    current_binary, previous_binary = cluster.binary, find_previous_binary(cluster)
    cluster.binary = previous_binary
    cluster.start_cluster(4)
    cluster.put_object("sample", b"reads")
    cluster.binary = current_binary
    cluster.restart_cluster()

    def create_key(*actions: str) -> Credentials | None:
        statement = {"Effect": "Allow", "Action": actions, "Resource": ["arn:aws:s3:::genomes", "arn:aws:s3:::genomes/*"]}
        policy_path = cluster.directory / "policy.json"
        policy_path.write_text(json.dumps({"Version": "2012-10-17", "Statement": [statement]}))
        result = cluster.run_command("key", "create", "--json", "--role", "read-write", "--policy", policy_path)
        return parse_credentials(result.stdout) if result.returncode == 0 else None

    control_credentials = create_key("s3:GetObject")
    assert control_credentials, "`key create` refused the policy of the control"
    accepted = {action: credentials for action in NEW_ACTIONS if (credentials := create_key("s3:GetObject", action))}
    for credentials in accepted.values():
        cluster.require_success(Request("GET", "sample", **credentials))
    cluster.binary = previous_binary
    cluster.restart_cluster()
    cluster.require_success(Request("GET", "sample", **control_credentials))
    for action, credentials in accepted.items():
        response = cluster.send_request(Request("GET", "sample", **credentials))
        check_result(response.is_success(), f"200 for a GET that the policy with {action=} allows", response)

    # Without these controls, an action that both releases know or both refuse would test nothing.
    check_setup(not any(create_key(action) for action in NEW_ACTIONS), "the previous release to refuse each of NEW_ACTIONS", "a key")
    cluster.binary = current_binary
    cluster.restart_cluster()
    cluster.require_command("upgrade", "finalize", "--yes")
    refused_actions = [action for action in NEW_ACTIONS if not create_key(action)]
    check_setup(not refused_actions, "a finalized cluster to accept each of NEW_ACTIONS", refused_actions)


def test_conversion_leaves_plaintext_on_flash(cluster: Cluster) -> None:
    """After the conversion of encryption.md, no file on flash may hold a plaintext object name, unless the status reports it."""
    key = "patient-0042-diagnosis"
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    cluster.initialize_cluster(4)
    flash_directory = cluster.directory / "flash"
    for server in range(4):
        (flash_directory / f"server{server}").mkdir(parents=True)
    config, match_count = re.subn(r"disks: \['(server\d)/", rf"flash: {flash_directory}/\1, \g<0>", cluster.config_path.read_text())
    check_setup(match_count == 4, "4 server entries in cluster.yaml", match_count)
    cluster.config_path.write_text(config)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    cluster.put_object(key, b"plaintext-genotype")
    cluster.require_command("secret", "rotate", "encryption-key")
    cluster.restart_cluster()
    for server in range(4):
        shutil.rmtree(cluster.get_disk_path(server).rename(cluster.directory / "erased-disk"))
        cluster.get_disk_path(server).mkdir()
        cluster.require_command("disk", "replace", f"server{server}", cluster.get_disk_path(server))
        cluster.require_healthy()
    cluster.config_path.write_text(cluster.config_path.read_text() + "require_encryption: true\n")
    cluster.stop_servers(range(4), signal.SIGTERM)
    cluster.start_servers(range(4))
    is_reported = not cluster.wait_until_healthy(20) or cluster.get_status()["problems"] or "not encrypted" in cluster.require_command("status", "--disks")
    cluster.put_object("control-0043-diagnosis", b"body")

    def count_files_with(text: str) -> int:
        return sum(text.encode() in path.read_bytes() for path in flash_directory.rglob("*") if path.is_file())

    algorithm = cluster.get_object(key).headers.get("x-amz-server-side-encryption")
    cluster.stop_servers(range(4), signal.SIGTERM)
    check_setup(not count_files_with("control-0043-diagnosis"), "no plaintext of an object written after the conversion", "plaintext")
    check_result(
        is_reported or not count_files_with(key),
        "no plaintext on flash, or a problem in the status",
        f"{count_files_with(key)} files have the name and {count_files_with('plaintext-genotype')} the body; "
        f"the status is healthy without problems, and GET reports {algorithm}",
    )


def test_declare_lost_serves_stale_version(cluster: Cluster) -> None:
    """After the loss of more than `parity` disks, no command may make a set serve an overwritten version. The control loses 2 of 5 disks."""
    for lost_servers, check in ([0, 1], check_setup), ([0, 1, 2], check_result):
        start_released_cluster(cluster, 5, parity=2)
        cluster.put_object("manifest", b"version 1")
        cluster.require_healthy()
        cluster.stop_servers([3, 4])
        cluster.put_object("manifest", b"version 2")
        cluster.stop_servers([0, 1, 2])
        for server in lost_servers:
            cluster.erase_disk(server)
        cluster.start_servers([2, 3, 4])
        time.sleep(10)
        for server in 0, 1:
            cluster.run_command("disk", "declare-lost", f"server{server}", cluster.get_disk_path(server), "--yes")
        cluster.run_command("disk", "replace", "server2", cluster.get_disk_path(2))
        wait_until(lambda: cluster.get_object("manifest", 3).status == 200, 40, 1)
        response = cluster.get_object("manifest", 3)
        may_fail = len(lost_servers) > 2
        check(response.body == b"version 2" or (may_fail and response.status == 503), f"no stale version with {lost_servers=}", response)
        cluster.destroy_cluster()


def test_rotation_at_format_2_keeps_data_key(cluster: Cluster) -> None:
    """A rotation of the encryption key must give new files a new data key, or be refused, at each step from format version 2 on."""
    current_binary, previous_binary = cluster.binary, build_commit(cluster, "0e13b4f")

    def rotate_key(binary: Path) -> bool:
        """Returns whether the rotation was accepted. A refusal must not change cluster.yaml."""
        cluster.binary, config = binary, cluster.config_path.read_text()
        is_accepted = cluster.run_command("secret", "rotate", "encryption-key").returncode == 0
        check_result(is_accepted or cluster.config_path.read_text() == config, "a refused rotation to leave cluster.yaml unchanged", "a change")
        return is_accepted

    for step in "finalized", "migrated", "stopped", "running", "previous release":
        cluster.binary = previous_binary
        cluster.start_cluster(4)
        if step == "previous release":
            check_setup(rotate_key(previous_binary), "commit 0e13b4f to accept the rotation", "a refusal")
            cluster.restart_cluster()
        if step == "running":  # These servers would keep their data keys at a restart.
            check_result(not rotate_key(current_binary), "a refusal while the cluster has format version 2", "a rotation")
        cluster.stop_servers(range(4), signal.SIGTERM)
        if step == "stopped":
            rotate_key(current_binary)
        cluster.migrate_disks(current_binary)
        cluster.start_servers(range(4))
        cluster.require_healthy()
        if step == "finalized":
            cluster.require_command("upgrade", "finalize", "--yes")
        if step in ("finalized", "migrated"):
            check_setup(rotate_key(current_binary), f"the rotation to succeed at {step=}", "a refusal")
            cluster.restart_cluster()
        cluster.put_object("sample.bam", os.urandom(2 * MIB))
        [path] = cluster.get_disk_path(0).rglob("*.container")
        check = check_setup if step == "finalized" else check_result
        # Version 2 has only data key 0, and the first start after the migration adds key 1.
        data_key_number = 2 if step in ("finalized", "migrated") else 1
        check(re.search(rf"[0-9a-f]{{32}}-{data_key_number}\.", path.name), f"{data_key_number=} in the name of a new file at {step=}", path.name)
        cluster.destroy_cluster()
