#!/usr/bin/env bash
# Builds a static release archive and a Debian package for each architecture.
#
#   release.sh [amd64|arm64]...   by default, the architecture of this host
#
# Requires Go, git, GNU tar and dpkg-deb. Writes to $OUTPUT_DIRECTORY (dist).
# The version is the one that Go derives from the git tag or commit.
set -euo pipefail
umask 022

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m -- "${OUTPUT_DIRECTORY:-$repository/dist}")
(($#)) || set -- "$(go env GOHOSTARCH)"
for architecture; do
  if [[ ! $architecture =~ ^(amd64|arm64)$ ]]; then
    echo "release.sh: unsupported architecture '$architecture', expected amd64 or arm64" >&2
    exit 2
  fi
done

cd "$repository"
# Timestamps come from the commit, which makes the output reproducible.
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
binary=$staging_directory/skerry

copy_documentation() {
  local path
  git ls-files LICENSE README.md CHANGELOG.md docs packaging ':!packaging/debian' ':!packaging/skerry-copy.py' | while read -r path; do
    install -D -m 644 "$path" "$1/$path"
  done
  # A static binary redistributes its dependencies, whose licenses require their notices.
  {
    echo "go $(go env GOROOT)"
    go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/skerry | sort -u
  } | while read -r module path; do
    find -H "$path" -maxdepth 1 -type f -iregex '.*/\(LICEN[CS]E\|COPYING\|NOTICE\)[^/]*' \
      -exec install -D -m 644 -t "$1/licenses/$module" {} +
  done
}

build_archive() {
  local name=skerry-$version-linux-$GOARCH
  install -D "$binary" "$staging_directory/$name/skerry"
  install packaging/skerry-copy.py "$staging_directory/$name/skerry-copy"
  copy_documentation "$staging_directory/$name"
  tar --create --directory "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner \
    --mtime="@$SOURCE_DATE_EPOCH" "$name" | gzip --no-name >"$output_directory/$name.tar.gz"
}

build_package() {
  # In Debian versions, "~" sorts a pre-release before its release.
  local root=$staging_directory/package-$GOARCH package_version=${version//-/\~} installed_kib
  install -D "$binary" "$root/usr/bin/skerry"
  install packaging/skerry-copy.py "$root/usr/bin/skerry-copy"
  install -D -m 644 packaging/skerry.service "$root/usr/lib/systemd/system/skerry.service"
  install -D -m 644 packaging/skerry.default "$root/etc/default/skerry"
  install -D -m 644 LICENSE "$root/usr/share/doc/skerry/copyright"
  copy_documentation "$root/usr/share/doc/skerry"
  installed_kib=$(find "$root" -type f -printf '%s\n' | awk '{ total += $1 } END { print int(total / 1024) }')
  install -D -m 644 -t "$root/DEBIAN" packaging/debian/{control,conffiles}
  install -t "$root/DEBIAN" packaging/debian/{postinst,prerm,postrm}
  printf 'Version: %s\nArchitecture: %s\nInstalled-Size: %s\n' "$package_version" "$GOARCH" "$installed_kib" >>"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zxz --build "$root" "$output_directory" >/dev/null
}

mkdir -p "$output_directory"
export CGO_ENABLED=0 GOOS=linux GOARCH
for GOARCH; do
  go build -trimpath -buildvcs=true -ldflags='-s -w' -o "$binary" ./cmd/skerry
  version=$(go version -m "$binary" | awk '$1 == "mod" { print $3 }')
  if [[ $version != v* ]]; then
    echo "release.sh: Go derived version '$version'; build from a git clone, not from a linked worktree" >&2
    exit 1
  fi
  version=${version#v}
  build_archive
  build_package
done
cd "$output_directory"
sha256sum skerry-*.tar.gz skerry_*.deb | tee SHA256SUMS
