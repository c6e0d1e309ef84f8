#!/usr/bin/env bash
# Usage: test/formats/record.sh VERSION COMMIT
# Writes the fixtures of the release at COMMIT to testdata/releases/VERSION. See docs/contributing/format-fixtures.md.
# The VERSION "unreleased" records only the unit tests of the two state machines.
set -euo pipefail
version=${1:-} commit=${2:?usage: record.sh VERSION COMMIT}
formats=$(cd "$(dirname "$0")" && pwd)
RECORDING_DIRECTORY=$(mktemp -d)
export RECORDING_DIRECTORY
trap 'rm -rf "$RECORDING_DIRECTORY"' EXIT

git -C "$formats/../.." archive --prefix source/ "$commit" | tar -x -C "$RECORDING_DIRECTORY"
cd "$RECORDING_DIRECTORY/source"
find_package() { find ./internal -type d -name "$1"; }
backup_package=$(go list "$(find_package backup)")
# Backups name their cluster from 0.6.0 on.
cluster_argument=
if grep -q '^func Write(path, cluster' "$(find_package backup)/backup.go"; then cluster_argument='"fixture",'; fi

# Usage: install_hooks PACKAGE HOOK...
install_hooks() {
	local directory
	directory=$(find_package "$1")
	sed -i 's/^func (s \*State) Apply(/func (s *State) applyUnrecorded(/' "$directory/state.go"
	# The constants of the latest format version, as an alternation.
	RULES=$(grep -ohE '\b[a-z]\w*Version += [0-9]+$' "$directory"/*.go | sort -k3nr | awk 'NR == 1 { latest = $3 } $3 == latest { print $1 }' | paste -sd '|') \
		perl -i -pe 's/(>=|<) ($ENV{RULES})\b/$1 getRuleVersion("$ARGV:$.", $2)/g if $ENV{RULES} && $ARGV !~ /(_test|\.pb)\.go$/; close ARGV if eof' "$directory"/*.go
	for hook in "$@" recording; do
		sed "s|HOOKED_PACKAGE|$1|; s|BACKUP_PACKAGE|$backup_package|; s|CLUSTER_ARGUMENT|$cluster_argument|" "$formats/testdata/hooks/$hook.go.txt" >"$directory/hook_$hook.go"
	done
}
install_hooks delegation
if [[ -e $(find_package lockstate)/snapshot_decoder.go ]]; then
	install_hooks lockstate restore_streamed
else
	install_hooks lockstate restore_whole
fi

if [[ $version == unreleased ]]; then
	# The randomized tests would record gigabytes.
	go test -count 1 -skip 'Alloc|TestFormat5|Arbitrary|Random' "$(find_package lockstate)"
	go test -count 1 -skip 'Alloc|Arbitrary|Random|Outrun' "$(find_package delegation)"
	touch "$RECORDING_DIRECTORY"/{regional.rules,global.rules}
	cd "$formats"
	go run ./cmd/select "$RECORDING_DIRECTORY" testdata/releases/unreleased
	exit
fi

# The hooks allocate, which fails the tests that count allocations.
go test -count 1 -skip Alloc "$(find_package lockstate)" "$(find_package delegation)"
go run ./test/simulation/cmd/simulate -count 60
go run ./test/simulation/cmd/simulate -scenario directed

# Usage: select_rules PACKAGE TIER
select_rules() {
	local recording=$RECORDING_DIRECTORY/$2 rule
	{ grep -oh 'getRuleVersion("[^"]*' "$(find_package "$1")"/*.go || true; } | cut -d '"' -f 2 | uniq | while read -r rule; do
		DISABLED_RULE=$rule ./diverge "$recording" >"$recording.rule"
		[[ -s $recording.rule ]] || echo "no transition depends on the rule at $rule" >&2
		cat "$recording.rule"
	done >"$recording.rules"
}
touch "$RECORDING_DIRECTORY"/{regional,global}.rules
if [[ -d test/formats/cmd/diverge ]]; then # From 0.6.0 on.
	go build ./test/formats/cmd/diverge
	select_rules lockstate regional
	select_rules delegation global
fi

cd "$formats"
go run ./cmd/select "$RECORDING_DIRECTORY" "testdata/releases/$version"
