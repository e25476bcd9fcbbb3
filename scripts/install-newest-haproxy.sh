#!/usr/bin/env bash
# Unpacks the newest HAProxy of Debian's development suites, with its libraries, and writes the launcher DIRECTORY/bin/haproxy.
# It changes nothing outside DIRECTORY. The tests use the haproxy that comes first on PATH.
set -euo pipefail
directory=$(realpath --canonicalize-missing "${1:?usage: $0 DIRECTORY [SUITE]}")
suite=${2:-experimental}

apt_directory=$(mktemp -d)
trap 'rm -rf "$apt_directory"' EXIT
mkdir -p "$apt_directory"/{lists,archives}/partial "$directory"/{bin,root}
touch "$apt_directory/status"
# experimental is no complete suite, and has haproxy only while its version is newer than that of sid.
printf 'deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian %s main\n' sid "$suite" | uniq >"$apt_directory/sources.list"
apt_options=(
  -qq -o "Dir::Etc::SourceList=$apt_directory/sources.list" -o Dir::Etc::SourceParts=/dev/null -o "Dir::State::Lists=$apt_directory/lists"
  -o "Dir::State::status=$apt_directory/status" -o "Dir::Cache=$apt_directory" -o "Dir::Cache::archives=$apt_directory/archives"
  -o Debug::NoLocking=true -o "APT::Sandbox::User=$(id -un)" -o Acquire::Retries=3
)
apt-get "${apt_options[@]}" update
apt-get "${apt_options[@]}" install --download-only --no-install-recommends --target-release "$suite" haproxy
for package in "$apt_directory"/archives/*.deb; do
  dpkg-deb --extract "$package" "$directory/root"
done

library_directory=$directory/root/usr/lib/$(uname -m)-linux-gnu
printf '#!/usr/bin/env bash\nexec %q --library-path %q %q "$@"\n' "$library_directory"/ld-linux-*.so.? "$library_directory" "$directory/root/usr/sbin/haproxy" >"$directory/bin/haproxy"
chmod +x "$directory/bin/haproxy"
"$directory/bin/haproxy" -v
