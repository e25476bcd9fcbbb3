"""Scenarios for versions at the limits of a key's record: large bodies and metadata, large removals, and unusual keys."""

import hashlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from s3 import KIB, MIB, Request, Response, build_bucket_request

# With 2 KiB of user metadata and ten tags of the greatest length.
LARGEST_HEADERS = {"x-amz-meta-padding": "m" * 2000, "x-amz-tagging": "&".join(f"{index}{'k' * 127}={'v' * 256}" for index in range(10))}
ListedEntry = tuple[str, str]  # key and version ID, or a common prefix and ""


def enable_versioning(cluster: Cluster) -> None:
    cluster.require_success(build_bucket_request("PUT", "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))


def build_removal(key: str, version_ids: list[str]) -> Request:
    objects = "".join(f"<Object><Key>{key}</Key><VersionId>{version_id}</VersionId></Object>" for version_id in version_ids)
    return build_bucket_request("POST", "delete", f"<Delete>{objects}</Delete>")


def list_versions(cluster: Cluster, server: int = 0, page_size: int = 1000, **parameters: str) -> list[ListedEntry]:
    """Returns the entries of all pages. Within a page, the common prefixes are sorted in among the versions."""
    entries: list[ListedEntry] = []
    query = {"versions": "", "max-keys": str(page_size), "encoding-type": "url"} | parameters
    while True:
        root = ElementTree.fromstring(cluster.require_success(Request("GET", query=query), server).body)
        page = [
            (unquote_plus(element.findtext("{*}Key") or element.findtext("{*}Prefix") or ""), element.findtext("{*}VersionId", ""))
            for element in root
            if element.tag.endswith(("}Version", "}DeleteMarker", "}CommonPrefixes"))
        ]
        is_truncated = root.findtext("{*}IsTruncated") == "true"
        check_result(len(page) == page_size if is_truncated else len(page) <= page_size, f"a full page of {page_size=}", len(page))
        entries += sorted(page, key=lambda entry: entry[0].encode())
        if not is_truncated:
            return entries
        query |= {"key-marker": unquote_plus(root.findtext("{*}NextKeyMarker", "")), "version-id-marker": root.findtext("{*}NextVersionIdMarker", "")}


@dataclass
class VersionLedger:
    """Writes and removes versions of a few keys, and remembers which must exist."""

    cluster: Cluster
    keys: list[str]
    draw_size: Callable[[], int]
    server_count: int
    digests: dict[ListedEntry, str] = field(default_factory=dict)
    removed: set[ListedEntry] = field(default_factory=set)
    unanswered_digests: set[str] = field(default_factory=set)
    responses: list[str] = field(default_factory=list)
    mutex: threading.Lock = field(default_factory=threading.Lock)
    is_stopped: threading.Event = field(default_factory=threading.Event)
    threads: list[threading.Thread] = field(default_factory=list)

    def send_request(self, request: Request) -> Response:
        response = self.cluster.send_request(request, random.randrange(self.server_count), 5)
        self.responses.append(str(response.status))
        if not response.is_success():
            time.sleep(0.05)
        return response

    def put_version(self) -> None:
        key, body = random.choice(self.keys), os.urandom(self.draw_size())
        response = self.send_request(Request("PUT", key, body, headers=random.choice([None, LARGEST_HEADERS])))
        with self.mutex:
            if response.is_success():
                self.digests[key, response.headers["x-amz-version-id"]] = hashlib.md5(body).hexdigest()
            else:
                self.unanswered_digests.add(hashlib.md5(body).hexdigest())

    def remove_versions(self, kept_count: int) -> None:
        """Removes up to 1,000 versions of a key in one request, and keeps kept_count."""
        key = random.choice(self.keys)
        with self.mutex:
            candidates = [entry for entry in self.digests if entry[0] == key]
            selected = random.sample(candidates, min(1000, max(0, len(candidates) - kept_count)))
            digests = [self.digests.pop(entry) for entry in selected]
        if selected and self.send_request(build_removal(key, [version_id for _, version_id in selected])).is_success():
            self.removed.update(selected)
        else:
            self.unanswered_digests.update(digests)
        time.sleep(0.3)

    def start_clients(self, writer_count: int, kept_count: int) -> None:
        def repeat_until_stopped(function: Callable[[], None]) -> None:
            while not self.is_stopped.is_set():
                function()

        for function in [self.put_version] * writer_count + [lambda: self.remove_versions(kept_count)] * 2:
            self.threads.append(threading.Thread(target=repeat_until_stopped, args=(function,), daemon=True))
            self.threads[-1].start()

    def stop_clients(self) -> None:
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()
        print(count_responses(self.responses), f"{len(self.digests)} kept, {len(self.removed)} removed", flush=True)
        check_setup(self.digests and self.removed, "kept and removed versions", count_responses(self.responses))
        check_result(set(self.responses) <= {"0", "200", "503"}, "only 200 and 503", count_responses(self.responses))

    def verify_versions(self, server: int) -> None:
        listed = list_versions(self.cluster, server)
        check_result(len(listed) == len(set(listed)), "each version once", len(listed) - len(set(listed)))
        check_result(set(self.digests) <= set(listed), "every acknowledged version", list(set(self.digests) - set(listed))[:3])
        check_result(not self.removed & set(listed), "no removed version", list(self.removed & set(listed))[:3])

        def read_digest(entry: ListedEntry) -> str:
            response = self.cluster.send_request(Request("GET", entry[0], query={"versionId": entry[1]}), server)
            digest = hashlib.md5(response.body).hexdigest()
            is_expected = digest == self.digests[entry] if entry in self.digests else digest in self.unanswered_digests
            check_result(response.status == 200 and is_expected, f"the content of {entry}", response)
            return digest

        digests = map_concurrently(read_digest, listed)
        check_result(len(digests) == len(set(digests)), "each write once", len(digests) - len(set(digests)))


def disturb_servers(cluster: Cluster, duration: float) -> None:
    """Kills or pauses one or two servers at a time."""
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0.5, 2))
        servers = random.sample(list(cluster.processes), random.choice([1, 1, 2]))
        if random.random() < 0.5:
            cluster.stop_servers(servers)
            cluster.start_servers(servers)
        else:
            cluster.signal_servers(servers, signal.SIGSTOP)
            time.sleep(random.uniform(0.1, 2))
            cluster.signal_servers(servers, signal.SIGCONT)


def test_hot_keys_keep_versions_with_largest_metadata(cluster: Cluster) -> None:
    """Every acknowledged write of two busy keys stays a version until its removal, through crashes, pauses and the loss of a disk."""
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s, tombstone_age: 1s}\n")
    enable_versioning(cluster)
    ledger = VersionLedger(cluster, ["manifest", "k" * 1024], lambda: random.choice([16, 16, 16, 4 * KIB, 128 * KIB]), 4)
    ledger.start_clients(48, 500)
    disturb_servers(cluster, 30)
    ledger.stop_clients()
    cluster.require_healthy()
    cluster.stop_servers([0])
    ledger.verify_versions(1)


def test_large_versions_of_hot_keys_move_to_added_servers(cluster: Cluster) -> None:
    """The same holds for bodies of up to 1 MiB, which a busy key stores inline, while its slot moves to other servers."""
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s, tombstone_age: 1s}\n")
    enable_versioning(cluster)
    ledger = VersionLedger(cluster, ["index0", "index1", "index2"], lambda: random.choice([16, 500 * KIB, MIB, MIB + 1]), 4)
    ledger.start_clients(16, 40)
    time.sleep(5)
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    cluster.require_healthy()
    cluster.require_command("cluster", "remove", "--yes", *(f"server{server}" for server in range(4)))
    disturb_servers(cluster, 25)
    ledger.stop_clients()
    check_result(wait_until(lambda: cluster.is_healthy() and cluster.get_status()["layout"]["settled"], 180, 1), "the end of the moves", "none")
    cluster.stop_servers(range(5))
    ledger.verify_versions(5)


def test_largest_removal_frees_all_extents(cluster: Cluster) -> None:
    """One DeleteObjects removes 1,000 multipart versions of a key, and the version below them is current and intact after their collection."""
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    enable_versioning(cluster)
    key, body = "k" * 1024, os.urandom(2 * MIB)
    cluster.put_object(key, body)
    version_ids = map_concurrently(lambda _: cluster.require_success(cluster.upload_parts(key, [os.urandom(KIB)])).headers["x-amz-version-id"], range(1000))
    response = cluster.send_request(build_removal(key, version_ids), 1)
    check_result(response.is_success() and len(response.find_all("Deleted")) == 1000, "1,000 removals", response)

    def count_removed_extents() -> int:
        return sum(disk["heal"]["space"]["removed_extents"] for disk in cluster.list_disks())

    check_result(wait_until(lambda: count_removed_extents() >= 1000, 150, 1), "1,000 collected extents", count_removed_extents())
    cluster.restart_cluster()
    check_result(cluster.get_object(key, 2).body == body and len(list_versions(cluster)) == 1, "only the first version", cluster.get_object(key, 2))


def test_pages_of_versions_with_unusual_keys_and_delimiters(cluster: Cluster) -> None:
    """For any prefix, delimiter and page size, the pages have each version and common prefix once, in order. Keys are prefixes of each other."""
    generator = random.Random(1)
    cluster.start_cluster(4, disk_count=2)
    alphabet = ["a", "/", "\x01", "\x02", "\u00ff", "0"]
    keys = sorted({"a" + "".join(generator.choices(alphabet, k=generator.randrange(4))) for _ in range(120)}, key=str.encode)
    version_ids: dict[str, list[str]] = {key: [] for key in keys}  # newest first
    for key in keys[::3]:
        cluster.put_object(key, b"unversioned")
        version_ids[key].append("null")
    enable_versioning(cluster)
    for _ in range(600):
        key, method = generator.choice(keys), generator.choice(["PUT", "PUT", "DELETE", "remove"])
        if method != "remove":
            version_ids[key].insert(0, cluster.require_success(Request(method, key), generator.randrange(4)).headers["x-amz-version-id"])
        elif version_ids[key]:
            cluster.require_success(Request("DELETE", key, query={"versionId": version_ids[key].pop(generator.randrange(len(version_ids[key])))}))
    for _ in range(150):
        prefix, delimiter = generator.choice(keys)[: generator.randrange(3)], generator.choice(["", "/", "\x01", "a/", "\u00ff"])
        expected: list[ListedEntry] = []
        for key in keys:
            head, separator, _tail = key.removeprefix(prefix).partition(delimiter) if delimiter else (key, "", "")
            entries = [(prefix + head + separator, "") if separator else (key, version_id) for version_id in version_ids[key] if key.startswith(prefix)]
            expected += [entry for entry in dict.fromkeys(entries) if entry not in expected[-1:]]
        page_size = generator.choice([1, 2, 3, 7, 1000])
        actual = list_versions(cluster, generator.randrange(4), page_size, prefix=prefix, delimiter=delimiter)
        check_result(actual == expected, f"{len(expected)} entries for {prefix=} {delimiter=} {page_size=}", (len(actual), set(actual) ^ set(expected)))
