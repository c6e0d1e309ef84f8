#!/usr/bin/env bash
# Times every client once with each load, on the cluster that the MERIDIAN_ variables name.
# Run `make clients-benchmark-build` first. The arguments select clients, and LOADS has other loads, with commas.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commands=(
	[go]="../bin/client-benchmark"
	[java]="java -cp java/target/*:java/target/dependency/* io.github.cinderholt.meridian.tools.Benchmark"
	[typescript]="node typescript/dist/tools/benchmark.js"
	[python-asyncio]="python/.venv/bin/python python/tools/benchmark.py"
	[python-blocking]="python/.venv/bin/python python/tools/benchmark.py --blocking"
)
(($# > 0)) || set -- go java typescript python-asyncio python-blocking

IFS=, read -ra loads <<<"${LOADS:---concurrency 1,--concurrency 256,--concurrency 256 --large}"
for load in "${loads[@]}"; do
	for name in "$@"; do
		read -ra arguments <<<"${commands[$name]} $load"
		printf '%-16s %-26s ' "$name" "$load"
		"${arguments[@]}"
	done
done
