#!/usr/bin/env bash
# Checks the models with spin: no violation with every guard, and a
# counterexample without each. See README.md.
set -euo pipefail

# A case is a model, the omitted guard (0 for none), and the values of the model's parameters.
export delegation_parameters='R DURATION MAX_INDEX MOVES TERMS REINSTATES'
export acceptors_parameters='SECOND_SIZE FAULTS CHANGE'
export restore_parameters='DIRECTORIES'
export logs_parameters='RESTARTS'
export recovery_parameters='FAULTS ELECTIONS ENTRIES MOVES'
export revocation_parameters='TTL'
export history_parameters='FOUNDERS FAULTS HISTORIES CHANGES'
export renewals_parameters='RENEWALS'
export barrier_parameters='VALIDITY'
export duplicates_parameters='JOINS RECOVERIES'
export machines_parameters='HISTORIES CHANGES HAS_CLONE'
export voters_parameters=''
export succession_parameters=''
export successors_parameters='IS_VOTER'
export inheritance_parameters='SIZE RESTARTS REQUESTS'
export retirement_parameters='NEW_DURATION'
export advance_parameters='MAX_EPOCH'
export extension_parameters='DURATION'
export reopening_parameters='MAX_EPOCH'
export transfers_parameters='TTL'
export queue_parameters='FAULTS'
export modes_parameters='FAULTS'
export holds_parameters='HOLD'
export abandonment_parameters='TTL LEAST_TTL ALLOWANCE'
export repetition_parameters='TTL'
export closes_parameters='TTL'
export early_parameters='SIZE LOSSES'
export tokens_parameters='MAX_CLOCK'
export residual_parameters='MAX_TTL REBOOTS RECOVERIES OPEN_RENEWALS DELETIONS'
export secondary_parameters='TOKENS TABLES SECONDARIES EVENTS TTL'
quick_cases='
secondary 0                       1 0 2 0 2
secondary 0                       1 1 1 0 3
secondary 0                       2 0 1 1 2
secondary 0                       1 1 1 2 2
secondary 0                       1 1 1 3 2
secondary 0                       1 1 1 4 2
secondary 0                       1 0 1 5 2
secondary 0                       1 0 2 6 2
secondary MOVE_ENDS_SECONDARY     1 0 1 6 2
secondary MOVE_FULL_TTL           1 0 1 6 2
secondary RESIDUAL_AT_ABORT       1 0 2 6 2
secondary ABORT_AWAITS_OWNER      1 0 2 6 2
secondary COPY_BEFORE_GRANT       1 0 1 0 2
secondary COPY_BEFORE_END         1 0 1 0 2
secondary COPY_BEFORE_QUEUE       2 0 1 1 2
secondary COPY_BEFORE_CANCEL      2 0 1 1 2
secondary LOCAL_DEADLINE_CAP      1 0 1 0 2
secondary CHUNK_ID                1 0 2 5 2
secondary CHUNK_REGISTERED        1 1 1 3 2
secondary COPY_REVISION           1 0 1 5 2
secondary ACKNOWLEDGEMENT_ID      2 0 2 0 2
secondary COMPLETION_ID           1 0 2 0 2
secondary ACTIVATE_COMPLETE       1 0 1 0 2
secondary ACTIVATION_RESIDUAL     1 0 1 0 2
secondary SECONDARY_WAITS         1 0 2 0 2
secondary SECONDARY_OVERRUN       1 1 1 0 2
secondary SHORT_EXPIRY_CLEARED    1 0 1 0 3
secondary TRANSFER_ENDS_SECONDARY 1 1 1 2 2
secondary HISTORY_ENDS_SECONDARY  1 1 1 3 2
secondary DELETION_ENDS_SECONDARY 2 1 1 4 2
secondary DELETE_WAITS_OVERRUN    1 1 1 4 2
residual 0                      2 0 0 1 1
residual 0                      2 1 0 0 0
residual 0                      2 0 1 0 0
residual RESIDUAL_BLOCKS_OWNER  2 0 0 0 0
residual RESIDUAL_AT_TAKEOVER   2 0 0 0 0
residual RESIDUAL_AT_HISTORY    2 1 0 0 0
residual RESIDUAL_AT_TRANSFER   2 0 0 0 0
residual RESIDUAL_AT_UPGRADE    2 0 1 0 0
residual RESIDUAL_AT_RECOVERY   2 0 1 0 0
residual RESIDUAL_AT_CREATION   2 0 1 0 0
residual RESIDUAL_NEVER_FALLS   2 0 0 0 0
residual RESIDUAL_BLOCKS_DELETE 2 0 0 0 1
residual DELETE_WAITS_MAX_TTL   2 0 0 0 1
residual DELETE_WAITS_RESIDUAL  2 0 0 0 1
residual VALIDITY_LIMIT         2 0 0 0 0
residual RESUME_SAME_HISTORY    2 1 0 0 0
residual RESUME_LAST_OWNER      2 0 0 0 0
residual FROZEN_RENEWAL_RECORDED 2 0 0 1 0
residual OLD_FORMAT_WAITS       2 0 1 0 0
residual OLD_FORMAT_CREATION    2 0 1 0 0
residual OLD_FORMAT_UPGRADE     2 0 1 0 0
residual SOURCE_BLOCKS_EXPIRY   2 0 0 1 0
residual SOURCE_BLOCKS_RESIDUAL 2 0 0 1 0
residual SOURCE_BLOCKS_MOVE     2 0 0 1 0
residual SOURCE_APPLIED         2 0 0 1 0
residual SOURCE_END_FULL_TTL    2 0 0 1 0
residual SOURCE_END_VALIDITY    2 0 0 1 0
residual SOURCE_END_OVERRUN     2 0 0 1 0
early 0                   3 1
early 0                   5 2
early EARLY_MAJORITY      3 0
early EARLY_SAME_KEY      5 2
early NOTICE_LEADER_SYNC  3 0
early NOTICE_TERM         3 0
early NOTICE_INCARNATIONS 5 2
tokens 0                3
tokens TOKEN_CURSOR     3
tokens CURSOR_BOUND     3
tokens CURSOR_RECOVERED 3
tokens TOKEN_RESERVE    3
tokens CLOCK_FLOOR      3
tokens MOVE_REVISION    3
transfers 0                       1
transfers 0                       2
transfers 0                       3
transfers REGISTER_AFTER_MOVE     3
transfers REGISTER_AFTER_TRANSFER 3
transfers RELEASE_LIMIT           1
duplicates 0                3 1
duplicates 0                1 2
duplicates AWAIT_EVERY_NODE 1 2
duplicates VERIFIED_STORES  0 1
duplicates REPLACED_STORE   2 1
duplicates FOREIGN_REJOIN   0 1
duplicates MARKER_EXPIRY    0 1
machines 0                  2 6 0
machines 0                  3 3 0
machines 0                  2 4 1
machines COUNT_CLONE        2 4 1
machines COUNT_NAMED        2 4 0
machines MACHINE_PROOF      2 4 0
machines MACHINE_WAIT       2 4 0
machines NAME_BEFORE_WAIT   3 3 0
machines PENDING_COUNTS_NOT 2 4 0
machines SETTLE_NAMED       2 4 0
succession 0
succession HISTORY_PROMISE
succession SUCCESSION_UNUSED
succession SUCCESSION_TERMS
voters 0
voters GROUP_APPLIES
voters EVERY_GROUP
voters INTACT_GROUPS
voters VOTER_MACHINES
voters NO_CONTRADICTION
voters READ_AFTER_BARRIER
successors 0                     0
successors 0                     1
successors ACK_AFTER_READ        0
successors ACTIVATION_PROMISE    0
successors ACTIVATION_INTERRUPTS 0
successors VOTER_PREDECESSOR     1
successors ATTESTATION_PROMISE   1
inheritance 0                   3 5 2
inheritance INHERIT_MAJORITY    3 2 1
inheritance INHERIT_ACTIVATION  3 3 1
inheritance ANSWER_AFTER_READ   3 3 1
inheritance ANSWER_INHERITED    3 2 1
inheritance RESTRICT_ANSWER     3 2 1
inheritance RESTRICT_ACTIVATION 3 3 1
retirement 0                 1
retirement 0                 2
retirement 0                 3
retirement RETIRE_RENEWED    2
retirement RETIRE_DURATION   1
retirement RENEWAL_FROM_READ 2
advance 0                    2
advance ADVANCE_CHANGED_SETS 2
advance ADVANCE_QUORUM       2
extension 0                 3
extension EXTEND_UNBROKEN   2
extension EXTEND_MACHINE    2
extension EXTEND_INTERRUPTS 2
reopening 0                 5
reopening REOPEN_TWICE      2
reopening REOPEN_RETIRED    4
reopening REOPEN_ACTIVATION 4
renewals 0                2
renewals RENEWAL_SHARED   2
renewals RECORD_ALL       2
renewals AGE_MAJORITY     2
renewals AGE_BEFORE_QUERY 2
renewals AGE_TERM         2
barrier 0                   1
barrier BARRIER_TIMELINE    1
barrier BARRIER_ACTIVATION  1
barrier BARRIER_INSTANT     1
barrier BARRIER_EVERY_NODE  1
barrier BARRIER_REPORT      1
barrier BARRIER_AGE_QUORUM  1
barrier BARRIER_REPLICA_SET 1
barrier BARRIER_VOTER_AGE   1
barrier BARRIER_CHALLENGE   1
barrier MARKER_EXPIRY       1
barrier BARRIER_KEPT        1
barrier COMPLETE_FILE       1
queue 0                   3
queue OFFER_WITHOUT_TOKEN 3
queue OWN_ACQUIRE         3
queue FIRST_IN_ALL        3
queue SUSPEND_KEEPS       3
queue SUSPEND_NOTIFIES    3
queue SUSPEND_UNANSWERED  3
queue RESUME_IN_ORDER     3
queue DISPLACE_OFFER      3
queue PROBE_TOGETHER      3
queue PROBE_BLOCKING      3
queue PUBLISH_RELEASE     3
modes 0                   2
modes SAME_MODE           2
modes PERMIT_LIMIT        2
modes OFFER_OCCUPIES      2
modes NO_BARGING          2
modes ENTER_TOGETHER      2
modes DISPLACE_OFFER      2
holds 0                     3
holds HOLD_RETAINS          3
holds HOLD_AFTER_LOSS       3
holds CLOCK_FROM_LAST_ENTRY 3
holds HOLD_MOVES            3
revocation 0                            3
revocation REVOCATION_ENDS_GRANT        3
revocation REVOCATION_WAITS             3
revocation REVOCATION_ENDS_VALIDITY     3
revocation REVOCATION_OUTLASTS_VALIDITY 3
revocation REVOCATION_INHERITS_VALIDITY 3
revocation REVOCATION_RETAINS_GRANT     3
revocation REVOCATION_LOGS_FINAL_END    3
abandonment 0                             5 4 0
abandonment 0                             4 3 2
abandonment ABANDONMENT_AT_DEADLINE       4 4 0
abandonment ABANDONMENT_LEAD              4 4 0
abandonment ABANDONMENT_LEAST_TTL         5 4 0
abandonment ABANDONMENT_INCARNATION       4 4 0
abandonment ABANDONMENT_KEEPS_VALIDATIONS 4 4 0
abandonment ABANDONMENT_ENDS_VALIDATIONS  4 4 0
abandonment ABANDONMENT_NEW_LEADER        4 4 0
abandonment ABANDONMENT_ENDS_SESSION      4 4 0
abandonment LATE_RENEWAL_NO_VALIDITY      3 3 2
repetition 0                     3
repetition COPY_SAME_ACQUISITION 2
repetition COPY_SAME_MODE        2
repetition COPY_LIVE_SESSION     2
repetition COPY_RENEWS           2
repetition COPY_RECORDED         2
repetition COPY_NOT_EXPIRING     2
closes 0             2
closes CLOSE_WAITS   2
closes HANDLE_PERIOD 2
history 0                     7 3 2 0
history 0                     1 2 2 2
history MARKER_TERM           7 4 2 0
history MAJORITY_UNPROVEN     7 3 2 0
history UNIQUE_TIMELINE       7 3 2 0
history OWN_TIMELINE          7 3 2 0
history JOIN_TIMELINE         7 3 2 0
history LATER_TIMELINE_VOTE   7 3 2 0
history LEAVE_DURABLY         7 1 1 0
history RECORDED_MAJORITY     1 1 1 2
history PROOF_MAJORITY        1 2 1 1
history RECORD_CONFIRMED      1 1 1 2
history RECORD_REGISTERED     1 1 1 2
history RECORD_CURRENT        1 2 2 2
history RECORD_BEFORE_SERVING 1 2 2 2
restore 0                4
restore ALL_REPORTED     4
restore REPORT_ROUND     4
restore COMPILED_WAIT    4
restore CLOCK_FLOOR      4
restore CONFIRMED_SWITCH 4
restore VERIFY_HISTORY   4
restore APPLY_DESCENDANT 4
restore KEEP_INTACT      4
restore KEEP_RUNNING     4
restore FROZEN_UNRESPONSIVE    4
restore BARRIER_UNREGISTERED 4
restore BARRIER_EVERY_GROUP  4
logs 0                        3
logs REGISTERED_BEFORE_FINISH 3
logs NO_RETURN_AFTER_REPORT   3
logs REGISTER_AFTER_ROUND     3
logs UNLISTED_REPORTS_LAST    3
logs ABANDON_LISTED           3
logs ABANDON_UNREGISTERED     3
delegation 0                    2 2 4 0 0 1
delegation 0                    1 1 4 0 0 1
delegation 0                    2 1 4 1 0 0
delegation 0                    1 1 3 1 0 1
delegation 0                    1 1 4 0 1 1
delegation ACK_UNREVOKED        2 1 2 0 0 0
delegation ACK_UNBROKEN         2 1 2 0 0 1
delegation REINSTATE_EPOCH      2 1 4 0 0 1
delegation REINSTATE_TERMS      1 1 5 0 1 1
delegation ACK_EPOCH            2 1 2 0 0 0
delegation CONFIRM_APPLIED      2 1 2 0 0 0
delegation CONFIRM_EXPIRED       2 1 2 0 0 0
delegation CONFIRM_QUORUM       2 1 2 0 0 0
delegation CONFIRM_EPOCH        2 1 4 0 0 0
delegation RESTART_CATCH_UP     2 1 2 0 0 0
delegation RESTART_PROMISE      2 1 2 0 0 0
delegation SNAPSHOT_PROMISE     2 1 3 1 0 0
delegation PROMISE_SPANS_EPOCHS 1 1 3 0 1 0
delegation BOTH_TERMS           1 1 3 0 1 0
delegation RETIRE_EXPIRED        1 1 4 0 1 0
delegation TRANSFER_MOVE_ID     2 1 3 1 0 0
delegation TRANSFER_UNREVOKED   2 1 3 1 0 0
delegation TRANSFER_PROMISE     2 1 3 1 0 0
delegation TABLE_ID             2 1 4 1 0 0
delegation REPLY_DEADLINE       2 1 2 0 0 0
delegation CLIENT_DEADLINE_CAP  2 2 2 0 0 0
delegation ATOMIC_VIEW          2 1 2 0 0 0
delegation OWNERSHIP_RELEASE_FROZEN     2 1 1 1 0 0
delegation IMPORT_FULL_TTL      2 1 1 1 0 0
delegation 0                    2 2 1 1 0 0
delegation RENEWAL_SCOPE        2 2 1 1 0 0
delegation CONFIRM_BY_VOTER     2 1 3 1 0 0
delegation OWNERSHIP_RELEASE_APPLIED    2 1 1 1 0 0
delegation OWNERSHIP_RELEASE_FINAL      2 1 1 1 0 0
delegation FREEZE_ONCE          2 1 1 1 0 0
acceptors 0                       1 1 0
acceptors 0                       3 0 0
acceptors ACK_REGION_MAJORITY     1 0 0
acceptors CONFIRM_REGION_MAJORITY 1 0 0
acceptors CONFIRM_STORED          1 1 0
acceptors REPLICA_CATCH_UP        1 1 0
acceptors RESTART_PROMISE         1 1 0
acceptors ACK_CURRENT_LOG         1 1 0
acceptors ACCEPTORS_IN_TERMS      1 0 1
recovery 0                   2 2 2 1
recovery 0                   3 2 2 0
recovery ALL_REPLIES         1 2 2 0
recovery SECOND_ROUND        2 2 2 0
recovery ADOPT_TERM          1 2 2 0
recovery VOTE_FLOOR          1 2 2 0
recovery REJOIN_COMMIT       2 2 2 0
recovery MARKER_POSITION     1 2 2 0
recovery MARKER_RECOVERED    1 2 2 0
recovery MARKER_FLOOR        2 2 2 0
recovery MARKER_UNPROVEN     3 2 2 0
recovery INCARNATION_ROUNDS  2 2 2 1
recovery INCARNATION_REJOIN  2 2 3 1
recovery INCARNATION_WITNESS 3 2 2 1
recovery UNPROVEN_MAJORITY   2 2 2 0
recovery UNPROVEN_FLOOR      2 2 2 0
recovery UNPROVEN_TERM       2 2 2 0
recovery UNPROVEN_VOTE       2 2 2 0
recovery UNPROVEN_FOLLOWER   2 3 3 0'

large_cases='
secondary 0 2 0 2 0 2
secondary 0 2 1 1 1 2
secondary 0 2 1 1 2 2
secondary 0 2 1 1 3 2
secondary 0 2 1 1 4 2
secondary 0 1 2 2 2 2
secondary 0 2 0 1 5 2
secondary 0 1 1 2 6 2
secondary 0 1 0 2 5 2
inheritance 0 5 2 1
residual 0 2 1 1 0 1
residual 0 2 1 1 1 1
machines 0 3 6 0
machines 0 3 3 1
barrier 0 2
history 0 7 4 2 0
history 0 7 3 2 2
history 0 3 2 2 3
history 0 1 2 2 3
history 0 1 3 2 2
restore 0 5
delegation 0 1 2 6 0 0 0
delegation 0 2 2 6 0 0 0
delegation 0 2 2 4 1 0 0
delegation 0 1 1 5 1 0 0
delegation 0 2 1 5 1 0 0
delegation 0 2 1 4 1 0 1
delegation 0 1 1 5 0 1 1
delegation 0 2 1 5 0 1 0
delegation 0 1 1 4 1 1 0
acceptors 0 1 1 1
acceptors 0 3 1 0
recovery 0 4 2 2 0
recovery 0 3 2 3 1
recovery 0 3 3 3 0'

check_case() {
  local model=$1 options=("OMIT=$2") outcome=incomplete expected=counterexample
  [[ $2 != 0 ]] || expected=safe
  shift 2
  local parameters=${model}_parameters
  for parameter in ${!parameters}; do
    options+=("$parameter=$1")
    shift
  done
  local description="$model ${options[*]}"
  cd "$(mktemp -d "$build_directory/case.XXXXXX")"
  spin "${options[@]/#/-D}" -a "$model_directory/$model.pml"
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
  *) echo "usage: [JOBS=count] [MODEL=name] $0 [quick|large]" >&2; exit 2 ;;
esac
for program in spin cc; do
  command -v "$program" >/dev/null || { echo "$program is not installed" >&2; exit 2; }
done

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
export model_directory build_directory memory_limit_mib
export -f check_case
grep "^${MODEL:-.}" <<<"$cases" | xargs -L 1 -P "${JOBS:-2}" bash -euc 'check_case "$@"' check_case
echo "Every case had the expected outcome."
