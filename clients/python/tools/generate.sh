#!/usr/bin/env bash
# Regenerates src/meridian/_generated from wire.proto and its imports.
set -euo pipefail
cd "$(dirname "$0")/../../.."

package=clients/python/src/meridian/_generated
output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT
clients/python/.venv/bin/python -m grpc_tools.protoc -I. --{python,pyi}_out="$output_directory" api/meridian/v1/*.proto
rm -f "$package"/*_pb2.py* "$output_directory"/api/meridian/v1/service_pb2.*
# protoc derives import paths from the paths of the .proto files.
for file in "$output_directory"/api/meridian/v1/*; do
	sed -E "s/(^from |')api\.meridian\.v1/\1meridian._generated/" "$file" >"$package/${file##*/}"
done
