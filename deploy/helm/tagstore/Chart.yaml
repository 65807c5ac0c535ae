apiVersion: v2
name: tagstore
description: A partitioned, replicated event store with dynamic consistency boundaries
type: application
version: 0.1.0
kubeVersion: ">=1.31.0-0"
