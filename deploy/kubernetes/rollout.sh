#!/usr/bin/env bash
# Usage: rollout.sh NAMESPACE RELEASE [KUBECTL_FLAG...]
#
# Replaces the release's outdated server pods, one at a time. It evicts them, so the disruption
# budget rejects a step while another server is down. It can be interrupted and run again.
set -euo pipefail

if (($# < 2)); then
	echo "usage: $0 NAMESPACE RELEASE [KUBECTL_FLAG...]" >&2
	exit 64
fi
namespace=$1 release=$2
kubectl=(kubectl --namespace "$namespace" "${@:3}")
server_selector="app.kubernetes.io/name=meridian,app.kubernetes.io/instance=$release,app.kubernetes.io/component=server"
last_message=
has_proxy=false

print_progress() {
	[[ $1 == "$last_message" ]] || echo "$1"
	last_message=$1
}

# Prints "ready=STATUS NAME UID WAITING_REASON,DELETION_TIME" for each server whose revision is not $1, with the ready ones last.
list_outdated_pods() {
	"${kubectl[@]}" get pods \
		--selector "$server_selector,controller-revision-hash!=$1" \
		--output 'jsonpath={range .items[*]}ready={.status.conditions[?(@.type=="Ready")].status} {.metadata.name} {.metadata.uid} {.status.containerStatuses[?(@.name=="server")].state.waiting.reason},{.metadata.deletionTimestamp}{"\n"}{end}' |
		sed 's/^ready=Unknown/ready=False/' | LC_ALL=C sort
}

# Fails unless every server answers now. The pod of a failed machine stays ready for about 50 s.
# If no server has ever answered, the API server's proxy is unusable, and readiness alone decides.
probe_servers() {
	local names name error failure=
	names=$("${kubectl[@]}" get pods --selector "$server_selector" --output 'jsonpath={.items[*].metadata.name}') || return
	for name in $names; do
		if error=$("${kubectl[@]}" get --request-timeout 3s --raw "/api/v1/namespaces/$namespace/pods/$name:7403/proxy/healthz" 2>&1); then
			has_proxy=true
		else
			failure="$name does not answer: $error"
		fi
	done
	if ! $has_proxy; then
		echo "warning: no server answers through the API server, so a recent machine failure is not detected; $failure" >&2
	elif [[ -n $failure ]]; then
		print_progress "waiting: $failure"
		return 1
	fi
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

while true; do
	state=$("${kubectl[@]}" get statefulset "$release" \
		--output 'jsonpath={.metadata.generation},{.status.observedGeneration},{.spec.replicas},{.status.availableReplicas},{.status.updateRevision}')
	IFS=, read -r generation observed_generation replica_count available_count revision <<<"$state"
	outdated_pods=$(list_outdated_pods "$revision")
	# A server that keeps exiting is already down, but the budget rejects its eviction if another is too.
	read -r readiness pod uid pod_state <<<"$(grep ' CrashLoopBackOff,$' <<<"$outdated_pods" || echo "$outdated_pods")"
	remove_pod=evict_pod
	[[ $pod_state != CrashLoopBackOff, ]] || remove_pod=delete_pod

	if [[ $generation != "$observed_generation" ]]; then
		print_progress "waiting for the StatefulSet controller"
	elif [[ $available_count != "$replica_count" && (-z $pod || $readiness == ready=True) ]]; then
		print_progress "waiting: $available_count of $replica_count servers are available"
	elif [[ -z $pod ]]; then
		echo "all $replica_count servers are up to date"
		exit
	elif [[ $readiness == ready=True ]] && ! probe_servers; then
		: # probe_servers has printed the cause.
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
