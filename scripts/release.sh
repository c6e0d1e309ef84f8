#!/usr/bin/env bash
# Builds one archive per platform, and SHA256SUMS, in OUTPUT_DIRECTORY. With the
# same commit and tools, the output is the same byte for byte. It needs GNU tar.
set -euo pipefail
umask 022

mkdir -p "${1:?usage: [VERSION=v1.2.3] [PLATFORMS=\"OS/ARCH ...\"] release.sh OUTPUT_DIRECTORY}"
output_directory=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

version=${VERSION:-$(git describe --tags --always --dirty)}
platforms=${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}
if [[ ! $version =~ ^[A-Za-z0-9.+_-]+$ ]]; then
	echo "VERSION ($version) must contain only letters, digits, '.', '+', '_' and '-'" >&2
	exit 1
fi
# The go command ignores the toolchain directive under GOTOOLCHAIN=local.
required_toolchain=$(sed -n 's/^toolchain //p' go.mod)
toolchain=$(go env GOVERSION)
# For sort, a tilde marks a prerelease.
if ! printf '%s\n' "$required_toolchain" "$toolchain" | sed 's/rc/~rc/' | sort --version-sort --check=quiet; then
	echo "The Go toolchain ($toolchain) is older than that of go.mod ($required_toolchain), and lacks security fixes." >&2
	if [[ -z ${PLATFORMS:-} ]]; then
		echo "Upgrade Go or set GOTOOLCHAIN=auto. For a test build, set PLATFORMS." >&2
		exit 1
	fi
	echo "Do not publish these archives." >&2
fi
# A source tree without a repository has no commit time.
modification_time=$(git log -1 --format=%ct 2>/dev/null || date +%s)
tar=$(command -v gtar || command -v tar)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

archives=()
for platform in $platforms; do
	name=meridian-$version-${platform/\//-}
	root=$staging_directory/$name
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -o "$root/meridian" \
		-ldflags "-s -X github.com/cinderholt/meridian/internal/platform/buildinfo.releaseVersion=$version" ./cmd/meridian
	cp -R LICENSE ./*.md deploy docs "$root"

	# The licences of the linked modules require their notices in a binary distribution.
	{
		echo "go $(go env GOROOT)"
		GOOS=${platform%/*} go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/meridian
	} | sort -u | while read -r module directory; do
		mkdir -p "$root/third-party/$module"
		find "$directory/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' -o -iname 'copying*' \) \
			-exec cp {} "$root/third-party/$module" \;
	done

	"$tar" --create --directory "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner \
		--mode=u=rwX,go=rX --mtime="@$modification_time" "$name" | gzip --no-name >"$output_directory/$name.tar.gz"
	archives+=("$name.tar.gz")
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
