#!/usr/bin/env bash
# Records cmd/meridian/default.pgo, with which the go command optimizes the server. It merges
# the replicas' CPU profiles under sparse, pipelined, contended and mixed traffic, in about 3 minutes.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d -p /var/tmp)
trap 'rm -r "$directory"' EXIT
go build -trimpath -pgo=off -o "$directory/meridian" ./cmd/meridian
common_flags=(--meridian-binary "$directory/meridian" --data-dir "$directory" --profile)

for measurement in throughput one_namespace handoff; do
	bin/meridian-bench compare "${common_flags[@]}" --systems meridian --repeats 1 \
		--measurements $measurement --duration 6s --output-dir "$directory/$measurement"
done
# The peak load needs 32 CPUs. A scenario fails if it misses a target, which does not spoil its profile.
scale=$(awk "BEGIN { print $(nproc) < 32 ? $(nproc) / 40 : 1 }")
bin/meridian-bench scenario hot-peak mixed "${common_flags[@]}" --scale "$scale" || true

mapfile -t profiles < <(find "$directory" -name '*.pprof' -size +0)
expected_count=15 # Three replicas in each of five runs.
if ((${#profiles[@]} != expected_count)); then
	echo "found ${#profiles[@]} profiles, expected $expected_count" >&2
	exit 1
fi
go tool pprof -proto -output cmd/meridian/default.pgo "${profiles[@]}"
