#!/usr/bin/env bash
# Checks delegation.pml with spin: no violation with every guard, and a
# counterexample without each. See README.md.
set -euo pipefail

# Columns: omitted guard (0 for none), R, DURATION, MAX_INDEX, MOVES, TERMS.
quick_cases='
0                    2 2 4 0 0
0                    1 1 4 0 0
0                    2 1 4 1 0
0                    1 1 3 1 0
0                    1 1 4 0 1
ACK_UNREVOKED        2 1 2 0 0
ACK_EPOCH            2 1 2 0 0
CONFIRM_APPLIED      2 1 2 0 0
CONFIRM_LAPSED       2 1 2 0 0
CONFIRM_QUORUM       2 1 2 0 0
CONFIRM_EPOCH        2 1 4 0 0
RESTART_CATCH_UP     2 1 2 0 0
RESTART_PROMISE      2 1 2 0 0
SNAPSHOT_PROMISE     2 1 3 1 0
PROMISE_SPANS_EPOCHS 1 1 3 0 1
BOTH_TERMS           1 1 3 0 1
RETIRE_LAPSED        1 1 4 0 1
TRANSFER_MOVE_ID     2 1 3 1 0
TRANSFER_UNREVOKED   2 1 3 1 0
TRANSFER_PROMISE     2 1 3 1 0
TABLE_ID             2 1 4 1 0
REPLY_DEADLINE       2 1 2 0 0
CLIENT_DEADLINE_CAP  2 2 2 0 0
ATOMIC_VIEW          2 1 2 0 0
SURRENDER_FROZEN     2 1 1 1 0
IMPORT_FULL_TTL      2 1 1 1 0
0                    2 2 1 1 0
RENEWAL_SCOPE        2 2 1 1 0'

large_cases='
0 1 2 6 0 0
0 2 2 6 0 0
0 2 2 4 1 0
0 1 1 5 1 0
0 2 1 5 1 0
0 1 1 5 0 1
0 2 1 5 0 1
0 1 1 4 1 1'

check_case() {
  local description="OMIT=$1 R=$2 DURATION=$3 MAX_INDEX=$4 MOVES=$5 TERMS=$6" outcome=incomplete expected=counterexample
  [[ $1 != 0 ]] || expected=safe
  cd "$(mktemp -d "$build_directory/case.XXXXXX")"
  spin "-DOMIT=$1" "-DR=$2" "-DDURATION=$3" "-DMAX_INDEX=$4" "-DMOVES=$5" "-DTERMS=$6" -a "$model"
  cc -O1 -w -DSAFETY -DNOREDUCE "-DMEMLIM=$memory_limit_mib" -o pan pan.c
  ./pan -m1000000 -w24 -n >output || true
  if grep -q 'assertion violated' output; then
    outcome=counterexample
  elif grep -q 'errors: 0' output && ! grep -qE 'Search not completed|depth too small' output; then
    outcome=safe
  fi
  echo "$description: $outcome, $(awk '/states, stored/ { print $1 }' output) states"
  if [[ $outcome != "$expected" ]]; then
    echo "FAILED: $description: expected $expected" >&2
    cat output >&2
    return 1
  fi
}

case "${1:-quick}" in
  quick) cases=$quick_cases memory_limit_mib=1024 ;;
  large) cases=$large_cases memory_limit_mib=8192 ;;
  *) echo "usage: [JOBS=count] $0 [quick|large]" >&2; exit 2 ;;
esac
for program in spin cc; do
  command -v "$program" >/dev/null || { echo "$program is not installed" >&2; exit 2; }
done

model="$(cd "$(dirname "$0")" && pwd)/delegation.pml"
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
export model build_directory memory_limit_mib
export -f check_case
xargs -n 6 -P "${JOBS:-2}" bash -euc 'check_case "$@"' check_case <<<"$cases"
echo "Every case had the expected outcome."
