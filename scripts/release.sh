#!/usr/bin/env bash
# Builds static release archives and their checksums.
#
#   scripts/release.sh [VERSION [OUTPUT_DIRECTORY]]
#
# PLATFORMS overrides the list of OS/ARCH pairs.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
version=${1:-$(git -C "$root" describe --tags --match 'v*' --always --dirty)}
output_directory=${2:-$root/dist}
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

cd "$root"
for platform in ${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}; do
  name=tagstore-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
    -ldflags "-s -w -X main.releaseVersion=$version" -o "$staging_directory/$name/tagstore" ./cmd/tagstore
  git archive HEAD -- CHANGELOG.md LICENSE README.md deploy docs examples clients/python/{examples,benchmarks} clients/vectors/README.md '*.proto' | tar -x -C "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
  echo "$output_directory/$name.tar.gz"
done

cd "$output_directory"
shasum -a 256 "tagstore-$version"-*.tar.gz > "tagstore-$version.sha256"
