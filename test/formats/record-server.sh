#!/usr/bin/env bash
# Usage: [BASE_PORT=7400] test/formats/record-server.sh VERSION BINARY
# Runs four servers of a release, and writes one's data directory, a backup and the
# servers' listings to testdata/releases/VERSION/server.zip. See docs/contributing/format-fixtures.md.
set -euo pipefail
binary=$(realpath "${2:?usage: record-server.sh VERSION BINARY}")
archive=$(cd "$(dirname "$0")" && pwd)/testdata/releases/$1/server.zip
base_port=${BASE_PORT:-7400}
RUNTIME_DIRECTORY=$(mktemp -d)
export RUNTIME_DIRECTORY
trap 'jobs -p | xargs -r kill -KILL; wait 2>/dev/null; rm -rf "$RUNTIME_DIRECTORY"' EXIT
cd "$RUNTIME_DIRECTORY"

cat >meridian.toml <<'END'
cluster = "fixture"
tls.directory = "certs"
timing.delegation_duration = "60s"
access = [{identity = "*", namespaces = ["*"], rights = ["admin"]}]
namespace = [{name = "local", region = "a"}, {name = "moved", region = "b"}]
END
port=$base_port
for node in a3 a2 a1 b1; do
	printf '[[node]]\nname = "%s"\nregion = "%s"\ngroup = "%s"\nvoter = true\ndata_directory = "%s"\n' "$node" "${node:0:1}" "${node:0:1}" "$node"
	printf '%s_address = "127.0.0.1:%d"\n' client $((port++)) http $((port++)) peer $((port++))
done >>meridian.toml
"$binary" certs init --config meridian.toml
"$binary" certs client --config meridian.toml operator
declare -A pids
start_server() {
	"$binary" server --config meridian.toml --node "$1" 2>>"$1.log" &
	pids[$1]=$!
}
for node in a3 a2 a1 b1; do
	"$binary" init --config meridian.toml --node "$node"
	start_server "$node"
done
export MERIDIAN_ENDPOINTS=127.0.0.1:$base_port MERIDIAN_CA_FILE=certs/ca.crt MERIDIAN_CERT_FILE=certs/operator.crt MERIDIAN_KEY_FILE=certs/operator.key
for namespace in local moved; do
	until "$binary" lock "$namespace/first" -- true 2>/dev/null; do
		kill -0 "${pids[@]}"
		sleep 1
	done
done

# Usage: call_method METHOD JQ_EXPRESSION
call_method() {
	curl -sS --fail-with-body --cacert "$MERIDIAN_CA_FILE" --cert "$MERIDIAN_CERT_FILE" --key "$MERIDIAN_KEY_FILE" \
		"https://127.0.0.1:$((base_port + 1))/meridian.v1.LockService/$1" --json "$(jq -n "$2")"
}
open_session() { call_method OpenSession "{namespace: \"$1\", label: \"$2\", ttl_ms: 60000}" | jq -c .session; }

# Usage: use_features NAMESPACE PREFIX
use_features() {
	local path=$1/$2 holder revoked token
	holder=$(open_session "$1" "$2-holder")
	call_method Acquire "{session: $holder, lock: \"$path/single\", acquire_id: 1}"
	call_method Acquire "{session: $holder, lock: \"$path/pair-1\", additional_locks: [\"$path/pair-2\"], acquire_id: 2}"
	token=$(call_method Acquire "{session: $holder, lock: \"$path/election\", value: \"b2xk\", acquire_id: 3}" | jq .token)
	# Releases before 0.4.0 have no sequence.
	call_method Proclaim "{session: $holder, lock: \"$path/election\", token: $token, value: \"bmV3\", sequence: 7}" 2>/dev/null ||
		call_method Proclaim "{session: $holder, lock: \"$path/election\", token: $token, value: \"bmV3\"}"
	call_method Cancel "{session: $holder, lock: \"$path/canceled\", acquire_id: 300}"
	revoked=$(open_session "$1" "$2-revoked")
	token=$(call_method Acquire "{session: $revoked, lock: \"$path/revoked\", acquire_id: 1}" | jq .token)
	call_method ForceRelease "{lock: \"$path/revoked\", token: $token}"
	"$binary" lock --ttl 60s --label "$2-waiter" "$path/single" "$path/reserved" -- true &
	"$binary" elect --ttl 60s --label "$2-candidate" "$path/election" next &
	sleep 1
} >/dev/null

# The state of the first pass ends up in the snapshot, and that of the second only in the log.
use_features local snapshot
"$binary" namespace create pinned --region a --policy pinned
"$binary" namespace create listed --region b --policy majority --failover a
"$binary" namespace set-policy local majority
# A replica that rejoins with an empty directory stores a snapshot, which otherwise takes 64 MiB of log.
kill "${pids[a1]}"
wait "${pids[a1]}"
rm -r a1/regional a1/global
start_server a1
timeout 30 sh -c 'until grep -qs snapshot-candidate a1/regional/snapshot && grep -qs pinned a1/global/snapshot; do sleep 0.2; done'
use_features local log
use_features moved imported
# Every move aborts in a cluster that 0.4.0 has initialized, and leaves its import in the log.
namespaces=(local)
if "$binary" namespace move moved --to a; then namespaces+=(moved); fi

mkdir listings
for namespace in "${namespaces[@]}"; do
	for kind in LIST_KIND_{LOCKS,WAITERS,SESSIONS}; do
		call_method List "{namespace: \"$namespace\", kind: \"$kind\"}" >"listings/$namespace.$kind"
	done
done
"$binary" backup backup.json
# A later entry stores the commit index of everything that was listed.
"$binary" lock pinned/last -- true
"$binary" namespace create last --region b
sleep 1
kill -STOP "${pids[a1]}"
rm -f "$archive" a1/audit*
python3 -m zipfile --create "$archive" meridian.toml backup.json listings a1
