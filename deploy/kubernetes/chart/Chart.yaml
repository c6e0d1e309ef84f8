apiVersion: v2
name: meridian
description: One region of a Meridian lock and leader election cluster
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.31.0-0"
