# Required. The image that you built from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# With "manual", servers can return to the previous image until `meridian upgrade finish`.
upgrade: automatic

# Required. The text of the cluster's configuration: --set-file config=meridian.toml
# The release runs the nodes called RELEASE-1, RELEASE-2 and so on.
config: ""

# The node RELEASE-N gets the Secret PREFIX-N, with ca.crt, its own NODE.crt and NODE.key, and optionally revoked.txt.
# This is PREFIX. The default is RELEASE-certs.
certificateSecret: ""

# Formats new volumes instead of running the servers. Only `helm install` accepts it.
#   first-cluster: the nodes found a cluster, and none of this name has ever run.
#   cluster:       the nodes replace or restore a cluster, and first wait until its grants have expired.
#   group:         the nodes are a new regional group of a running cluster.
initialize: ""
# For a restore, with initialize=cluster: --set-file backup=directory.backup
# For a larger backup than a release can hold, the number of your ConfigMaps RELEASE-backup-000, -001 and so on: --set backupPartCount=N
# These values have no default, so that an empty file and a count of 0 are rejected.
# The values of init's --destroyed and --token-floor: --set 'destroyedNodes={a,b}' --set-string tokenFloor=TOKEN
destroyedNodes: []
tokenFloor: ""

storage:
  # Empty selects the default class. Every acquire waits for a sync, so prefer local SSDs.
  className: ""
  size: 20Gi

# There is no CPU limit, because throttling delays every request and can depose a leader.
resources:
  requests: {cpu: "4", memory: 4Gi}

zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
serviceAnnotations: {}

# A directory in the host's memory that every user may write to. With "", there is none, and recreating
# a majority of the pods at once loses the region's locks. auto is /dev/shm, or "" if the namespace's
# Pod Security label forbids host paths. auto needs the right to get the namespace.
markerHostPath: auto

# How a server recognizes its machine after a reboot.
#   node: by the Kubernetes node's annotation meridian/machine-id, or else by the firmware UUID that the node reports.
#   none: not at all. A region whose machines all reboot then needs an attestation.
machineID: node
# An existing service account that may get nodes. Empty creates one, with a ClusterRole and its binding.
serviceAccount: ""

# One DaemonSet of host agents for each client identity:
#   agents:
#     settlement:                  # The identity. Its socket is /run/meridian-agent/settlement/agent.sock.
#       secret: settlement-certs   # Has ca.crt, settlement.crt and settlement.key.
#       groupID: 7400              # The group that may open the socket.
#       nodeSelector: {}
#       tolerations: []
agents: {}
agentResources:
  requests: {cpu: 200m, memory: 128Mi}
