apiVersion: v2
name: meridian
description: One region of a Meridian lock and leader election cluster
version: 0.6.0
appVersion: 0.6.0
# StatefulSet ordinals that start at 1 are stable from 1.31.
kubeVersion: ">=1.31.0-0"
