// Package containers tests the Dockerfile, deploy/compose.yaml and deploy/helm without a container engine.
// Each container is a process with its own network namespace and root directory. Run it with .ci/containers.
package containers
