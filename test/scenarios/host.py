"""What scenarios use besides the binary: namespaces, other programs and the source tree."""

import ctypes
import errno
import json
import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import TypedDict, Unpack

from cluster import Cluster, Skip, check_setup

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SCMP_ACT_ALLOW, SCMP_ACT_ERRNO = 0x7FFF0000, 0x00050000
INITIAL_MOUNT_NAMESPACE = os.open("/proc/self/ns/mnt", os.O_RDONLY)


class ProgramOptions(TypedDict, total=False):
    cwd: Path
    env: dict[str, str]


def require_programs(*names: str) -> None:
    if missing_names := [name for name in names if not shutil.which(name)]:
        raise Skip(f"not on PATH: {' '.join(missing_names)}")


def run_program(*arguments: object, **options: Unpack[ProgramOptions]) -> str:
    """Returns the standard output."""
    command = list(map(str, arguments))
    result = subprocess.run(command, capture_output=True, text=True, **options)
    check_setup(result.returncode == 0, f"`{' '.join(command)}` to succeed", result.stderr[-300:])
    return result.stdout


def limit_cores(core_count: int) -> None:
    """Restricts this process and those that it starts later."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:core_count])


def unshare_namespace(flag: int) -> None:
    if os.geteuid() != 0 or ctypes.CDLL(None).unshare(flag) != 0:
        raise Skip("needs root and namespaces")


def enter_mount_namespace() -> None:
    """Later mounts are private, and end with the scenario's processes."""
    unshare_namespace(CLONE_NEWNS)
    run_program("mount", "--make-rprivate", "/")


def leave_mount_namespace() -> None:
    """A FUSE server must call this. As the last process of a namespace, it would unmount its own filesystem when it is killed,
    and wait for itself for ever. An hour later, every `mount -o loop` on the host would then hang."""
    result = ctypes.CDLL(None).setns(INITIAL_MOUNT_NAMESPACE, CLONE_NEWNS)
    check_setup(result == 0, "setns to return 0", result)


def enter_network_namespace() -> None:
    """Later sockets, links and routing rules are private, and end with the scenario's processes."""
    require_programs("ip")
    unshare_namespace(CLONE_NEWNET)
    run_ip("link set lo up")


def run_ip(*commands: str, prefix: Sequence[str] = ()) -> None:
    for command in commands:
        run_program(*prefix, "ip", *command.split())


def find_source_file(cluster: Cluster, name: str) -> Path:
    path = cluster.source_directory / name
    check_setup(path.exists(), f"--source to contain {name}", f"{path} does not exist")
    return path


def build_commit(cluster: Cluster, commit: str) -> Path:
    """Returns the path of a binary that is built from an earlier commit of the repository, unless BINARY_<commit> names one."""
    build_directory = cluster.directory.parent / commit
    binary = Path(os.environ.get(f"BINARY_{commit}") or build_directory / "skerry")
    if binary.exists():
        return binary
    require_programs("git", "go")
    find_source_file(cluster, "go.mod")
    build_directory.mkdir()
    run_program("git", "archive", "--output", build_directory / "source.tar", commit, cwd=cluster.source_directory)
    run_program("tar", "--extract", "--file", "source.tar", cwd=build_directory)
    return build_binary(build_directory, build_directory / "skerry")


def find_previous_binary(cluster: Cluster) -> Path:
    """Returns the release from which a cluster upgrades one server at a time."""
    return build_commit(cluster, "8726206")


def build_fault_binary(cluster: Cluster) -> Path:
    """Returns the path of a binary with the overlay of buildFaultBinary in test/cluster/faults.go."""
    require_programs("go")
    testdata_directory = find_source_file(cluster, "test/cluster/testdata")
    time_directory = Path(run_program("go", "env", "GOROOT", cwd=cluster.source_directory).strip(), "src/time")
    build_directory = cluster.directory.parent
    time_source = (time_directory / "time.go").read_text().replace(":= runtimeNow()", ":= readFaultyClocks()")
    (build_directory / "time.go").write_text(time_source.replace("runtimeNano()-startNano", "readFaultyMonotonicClock()-startNano"))
    replacements = {
        time_directory / "time.go": build_directory / "time.go",
        time_directory / "clock.go": testdata_directory / "clock.go",
        cluster.source_directory / "cmd/skerry/faultinjection.go": testdata_directory / "main.go",
    }
    overlay_path = build_directory / "overlay.json"
    overlay_path.write_text(json.dumps({"Replace": {str(path): str(replacement) for path, replacement in replacements.items()}}))
    return build_binary(cluster.source_directory, build_directory / "skerry", "-overlay", overlay_path)


def build_binary(source_directory: Path, output_path: Path, *flags: object) -> Path:
    run_program("nice", "go", "build", "-buildvcs=false", "-o", output_path, *flags, "./cmd/skerry", cwd=source_directory)
    return output_path


def start_proxy(cluster: Cluster, frontend: str, backends: list[str], prefix: Sequence[str] = (), max_connections: int = 200) -> None:
    """Starts HAProxy with packaging/haproxy.cfg, without TLS. frontend and backends have the form ADDRESS:PORT."""
    config = find_source_file(cluster, "packaging/haproxy.cfg").read_text()
    server_lines = "\n  ".join(f"server server{index} {backend}" for index, backend in enumerate(backends))
    replacements = {r"bind :443.*": f"bind {frontend}", r"ssl verify required ca-file \S+": "", r"server node01 .*": server_lines}
    config = config.replace("8999", str(int(frontend.rpartition(":")[2]) + 1))
    for pattern, replacement in replacements.items():
        config, match_count = re.subn(pattern, replacement, config)
        check_setup(match_count, f"haproxy.cfg to match {pattern!r}", "no match")
    config_path = cluster.directory / f"haproxy-{frontend}.cfg"
    config_path.write_text(config)
    run_program("haproxy", "-c", "-f", config_path)
    subprocess.Popen([*prefix, "haproxy", "-n", str(max_connections), "-f", config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def list_allowed_system_calls(cluster: Cluster) -> set[str]:
    """Expands the SystemCallFilter of packaging/skerry.service with the groups of the installed systemd."""
    require_programs("systemd-analyze")
    unit = find_source_file(cluster, "packaging/skerry.service").read_text()
    groups = {
        name: re.findall(r"^ +([@\w-]+)$", members, re.M)
        for name, members in re.findall(r"^(@\S+)\n((?: .*\n)*)", run_program("systemd-analyze", "syscall-filter"), re.M)
    }

    def expand_names(names: list[str]) -> set[str]:
        return set().union(*(expand_names(groups[name]) if name.startswith("@") else {name} for name in names))

    filters = re.findall(r"^SystemCallFilter=(~?)(.*)", unit, re.M)
    is_allow_list = filters and not filters[0][0]
    allowed_calls = expand_names(["@default" if is_allow_list else "@known"])
    for negation, names in filters:
        calls = expand_names(names.split())
        allowed_calls = allowed_calls - calls if negation else allowed_calls | calls
    return allowed_calls


def install_system_call_filter(allowed_calls: set[str]) -> None:
    """Makes every other system call of this process fail with EPERM, as systemd does."""
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(SCMP_ACT_ERRNO | errno.EPERM))
    for name in allowed_calls:
        if (number := library.seccomp_syscall_resolve_name(name.encode())) >= 0:
            library.seccomp_rule_add(context, SCMP_ACT_ALLOW, number, 0)
    result = library.seccomp_load(context)
    check_setup(result == 0, "seccomp_load to return 0", result)


def start_released_cluster(cluster: Cluster, server_count: int, parity: int) -> None:
    """Starts an upgraded cluster of commit 071869f, whose `init` accepts a parity above a quarter of the set."""
    binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    cluster.initialize_cluster(server_count, parity=parity)
    cluster.migrate_disks(binary)
    cluster.start_servers(range(server_count))
    cluster.require_healthy()
    cluster.require_command("upgrade", "finalize", "--yes", "--json")
    cluster.create_bucket()
