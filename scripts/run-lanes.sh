#!/usr/bin/env bash
# Runs lists of make targets side by side, each list (a lane) on its own share of the CPUs.
#
# Usage: run-lanes.sh 'WEIGHT TARGET...'...
#
# Most process tests wait for real time, so lanes overlap well, and separate CPUs keep one lane from
# starving the servers of another. With too few CPUs for that, the lanes run one after another.
# Every target runs once, even after a failure of another.
set -euo pipefail

readonly min_cpu_count=24 max_failure_line_count=20

# run_lane runs each of its arguments as a make target, and fails if any of them did.
run_lane() {
	local target start_seconds outcome status=0
	for target in "$@"; do
		start_seconds=$SECONDS outcome=passed
		make --no-print-directory --old-file=build "$target" 2>&1 | tee "$log_directory/$target" | sed -u "s/^/[$target] /" ||
			outcome=FAILED status=1
		echo "$target $outcome in $((SECONDS - start_seconds)) s" | tee -a "$summary_path"
		[[ $outcome == passed ]] || list_failures "$log_directory/$target" >>"$failures_path"
	done
	return "$status"
}

# list_failures prints the first lines of a target's log that name a failed test or its cause.
list_failures() {
	grep --extended-regexp --max-count "$max_failure_line_count" -- '--- FAIL|^FAILED|not ok|panic:|Error( Trace)?:|Messages:|expected *:|actual *:|in vector |\[ERROR\]' "$1" |
		tr -s ' \t' ' ' | cut -c 1-400 || true
}

list_cpus() {
	local range
	for range in $(awk '/^Cpus_allowed_list/ { gsub(",", " "); $1 = ""; print }' /proc/self/status 2>/dev/null); do
		seq "${range%-*}" "${range#*-}"
	done
}

log_directory=$(mktemp -d)
trap 'rm -rf "$log_directory"' EXIT
summary_path=$log_directory/summary failures_path=$log_directory/failures
touch "$failures_path"
mapfile -t cpus < <(list_cpus)
total_weight=0
for lane in "$@"; do
	total_weight=$((total_weight + ${lane%% *}))
done

status=0 assigned_weight=0 lane_pids=()
for lane in "$@"; do
	read -r -a targets <<<"${lane#* }"
	if ((${#cpus[@]} < min_cpu_count)); then
		run_lane "${targets[@]}" || status=1
		continue
	fi
	first_index=$((${#cpus[@]} * assigned_weight / total_weight))
	assigned_weight=$((assigned_weight + ${lane%% *}))
	cpu_count=$((${#cpus[@]} * assigned_weight / total_weight - first_index))
	(
		taskset --pid --cpu-list "$(IFS=, && echo "${cpus[*]:first_index:cpu_count}")" "$BASHPID" >/dev/null
		run_lane "${targets[@]}"
	) &
	lane_pids+=($!)
done
for lane_pid in "${lane_pids[@]}"; do
	wait "$lane_pid" || status=1
done

echo "Summary:"
cat "$summary_path" "$failures_path"
exit "$status"
