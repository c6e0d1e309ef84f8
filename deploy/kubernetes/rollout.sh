#!/usr/bin/env bash
# Usage: rollout.sh NAMESPACE RELEASE [KUBECTL_FLAG...]
#
# Replaces the release's outdated server pods, one at a time. It evicts them, so the disruption
# budget rejects a step while another server is down. It can be interrupted and run again.
# It fails if a pod stays Terminating for TERMINATION_TIMEOUT_SECONDS (default 300).
# A server that keeps exiting is deleted despite the budget, at the latest after CRASH_TIMEOUT_SECONDS (default 300).
set -euo pipefail

if (($# < 2)); then
	echo "usage: $0 NAMESPACE RELEASE [KUBECTL_FLAG...]" >&2
	exit 64
fi
namespace=$1 release=$2
kubectl=(kubectl --namespace "$namespace" "${@:3}")
# In a pod, --request-timeout makes kubectl ignore the service account.
kubectl_with_timeout=("${kubectl[@]}" --request-timeout 3s)
[[ -z ${KUBERNETES_SERVICE_HOST-} ]] || kubectl_with_timeout=(timeout 5 "${kubectl[@]}")
server_selector="app.kubernetes.io/name=meridian,app.kubernetes.io/instance=$release,app.kubernetes.io/component=server"
# A ReplicaSet keeps the pods that a kubelet has ended for good.
get_pods=("${kubectl[@]}" get pods --field-selector 'status.phase!=Failed,status.phase!=Succeeded')
for variable in TERMINATION_TIMEOUT_SECONDS CRASH_TIMEOUT_SECONDS; do
	if [[ ! ${!variable:-300} =~ ^[1-9][0-9]*$ ]]; then
		echo "$variable (${!variable}) must be a positive integer" >&2
		exit 64
	fi
done
termination_timeout=${TERMINATION_TIMEOUT_SECONDS:-300} crash_timeout=${CRASH_TIMEOUT_SECONDS:-300}
terminating_pod=
terminating_since=0
crashing_uid=
crashing_since=0
last_message=

print_progress() {
	[[ $1 == "$last_message" ]] || echo "$1"
	last_message=$1
}

# Prints "ready=STATUS NAME UID WAITING_REASON,DELETION_TIME" for each server whose revision is not in the list $1, with the ready ones last.
list_outdated_pods() {
	"${get_pods[@]}" \
		--selector "$server_selector,meridian/revision notin ($1)" \
		--output 'jsonpath={range .items[*]}ready={.status.conditions[?(@.type=="Ready")].status} {.metadata.name} {.metadata.uid} {.status.containerStatuses[?(@.name=="server")].state.waiting.reason},{.metadata.deletionTimestamp}{"\n"}{end}' |
		sed 's/^ready=Unknown/ready=False/' | LC_ALL=C sort
}

# Fails, and prints the cause, unless the server of each pod named in $1 answers now.
probe_servers() {
	local name error
	for name in $1; do
		if ! error=$("${kubectl_with_timeout[@]}" get --raw "/api/v1/namespaces/$namespace/pods/$name:7403/proxy/healthz" 2>&1); then
			echo "$name does not answer on port 7403 through the API server's pods/proxy: ${error:-timeout}"
			return 1
		fi
	done
}

# The pod of a failed machine stays ready for about 50 s, and the disruption budget counts it.
probe_ready_servers() {
	local names
	names=$("${get_pods[@]}" --selector "$server_selector" \
		--output 'jsonpath={range .items[*]}{.status.conditions[?(@.type=="Ready")].status} {.metadata.name}{"\n"}{end}' | sed -n 's/^True //p') &&
		probe_servers "$names"
}

# Fails unless the revisions in the list $1 have scheduled pods, and all of their servers answer.
probe_revision() {
	local names
	names=$("${get_pods[@]}" --selector "$server_selector,meridian/revision in ($1)" \
		--output 'jsonpath={.items[?(@.spec.nodeName)].metadata.name}') &&
		[[ -n $names ]] && probe_servers "$names" >/dev/null
}

# Evicts the pod with name $1 and UID $2.
evict_pod() {
	printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}, "deleteOptions": {"preconditions": {"uid": "%s"}}}' "$1" "$2" |
		"${kubectl[@]}" create --filename - --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" >/dev/null
}

# Deletes the pod with name $1 and UID $2, regardless of the disruption budget.
delete_pod() {
	printf '{"apiVersion": "v1", "kind": "DeleteOptions", "preconditions": {"uid": "%s"}}' "$2" |
		"${kubectl[@]}" delete --filename - --raw "/api/v1/namespaces/$namespace/pods/$1" >/dev/null
}

# Exits once a server of any revision has been terminating for termination_timeout. Only its kubelet
# completes a deletion, so the pod of a failed machine would block the rollout indefinitely.
check_terminating_pods() {
	local pods name node
	pods=$("${get_pods[@]}" --selector "$server_selector" \
		--output 'jsonpath={range .items[?(@.metadata.deletionTimestamp)]}{.metadata.name} {.metadata.uid} {.spec.nodeName}{"\n"}{end}')
	if [[ -z $terminating_pod || $pods != *"$terminating_pod"* ]]; then
		terminating_pod=${pods%%$'\n'*} terminating_since=$SECONDS
	elif ((SECONDS - terminating_since >= termination_timeout)); then
		read -r name _ node <<<"$terminating_pod"
		echo "$name has not terminated within $termination_timeout s, so its node $node may be down. Start that machine, or power it off" \
			"and run 'kubectl --namespace $namespace delete pod --force $name'. Then run this script again." >&2
		exit 1
	fi
}

# Sets replica_count, available_count, revisions, and is_state_current.
read_replica_sets() {
	local states generation observed_generation available revision
	states=$("${kubectl[@]}" get replicasets --selector "$server_selector" \
		--output 'jsonpath={range .items[*]}{.metadata.generation},{.status.observedGeneration},{.status.availableReplicas},{.spec.template.metadata.labels.meridian/revision}{"\n"}{end}')
	if [[ -z $states ]]; then
		echo "the release $release has no ReplicaSet of a server in the namespace $namespace: check both names, and upgrade the chart first" >&2
		exit 1
	fi
	replica_count=0 available_count=0 revisions='' is_state_current=1
	while IFS=, read -r generation observed_generation available revision; do
		((replica_count += 1, available_count += available, 1))
		revisions+=${revisions:+,}$revision
		[[ $generation == "$observed_generation" ]] || is_state_current=
	done <<<"$states"
}

# Sets crashing_uid and crashing_since to the first of crashing_pods. A server stays selected through its restarts, until it is ready.
track_crashing_pod() {
	if [[ -z $crashing_uid ]] || ! grep -q "^ready=False [^ ]* $crashing_uid " <<<"$outdated_pods"; then
		read -r _ _ crashing_uid _ <<<"$crashing_pods"
		crashing_since=$SECONDS
	fi
}

# Succeeds if one of crashing_pods may be deleted to try a revision that no pod has yet. If that cannot start, a server
# that might have recovered is lost. So either no other server may depend on it, or it must have had crash_timeout to recover.
may_try_revision() {
	local crashing_count
	crashing_count=$(wc -l <<<"$crashing_pods")
	(($(grep -c ',$' <<<"$outdated_pods") == replica_count)) || return 1
	if [[ $crashing_pods == *" $crashing_uid "* ]] && ((SECONDS - crashing_since >= crash_timeout)); then
		crashing_pods=$(grep " $crashing_uid " <<<"$crashing_pods")
	else
		((available_count + crashing_count == replica_count)) && probe_ready_servers >/dev/null
	fi
}

while true; do
	check_terminating_pods
	read_replica_sets
	outdated_pods=$(list_outdated_pods "$revisions")
	read -r readiness pod uid pod_state <<<"$outdated_pods"
	remove_pod=evict_pod
	# The budget rejects the eviction of a server that keeps exiting if another is down.
	crashing_pods=$(grep ' CrashLoopBackOff,$' <<<"$outdated_pods") || true
	track_crashing_pod
	if [[ -n $crashing_pods ]] && { may_try_revision || probe_revision "$revisions"; }; then
		read -r readiness pod uid pod_state <<<"$crashing_pods"
		remove_pod=delete_pod
	fi

	if [[ -z $is_state_current ]]; then
		print_progress "waiting for the ReplicaSet controller"
	elif [[ -n $pod && $pod_state != *, ]]; then
		print_progress "waiting for $pod to terminate"
	elif [[ $available_count != "$replica_count" && (-z $pod || $readiness == ready=True) ]]; then
		print_progress "waiting: $available_count of $replica_count servers are available"
	elif [[ -z $pod ]]; then
		echo "all $replica_count servers are up to date"
		exit
	elif [[ $remove_pod == evict_pod ]] && ! error=$(probe_ready_servers 2>&1); then
		print_progress "waiting: $error"
	elif error=$("$remove_pod" "$pod" "$uid" 2>&1); then
		print_progress "evicted $pod"
	elif [[ $error =~ \((TooManyRequests|Conflict|NotFound)\) ]]; then
		print_progress "waiting to evict $pod: $error"
	else
		echo "cannot evict $pod: $error" >&2
		exit 1
	fi
	sleep 1
done
