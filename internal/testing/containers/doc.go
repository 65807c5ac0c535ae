// Package containers tests the Dockerfile, deploy/compose.yaml and deploy/helm without a container engine.
// Each container is a process with its own network namespace and root directory. Run it with .ci/containers.
//
// Helm 4 installs the chart on the API server, scheduler and controllers of Kubernetes 1.34, under the restricted pod security
// standard. Under load, the test upgrades the release, evicts a pod, empties its volume and adds two nodes, and no append may
// fail or be lost. It also runs the Dockerfile's build command, and the services of the Compose file.
//
// It does not cover docker build, a container engine, a real kubelet, cluster DNS, a storage driver, published ports,
// resource limits, or the PodMonitor with its operator.
package containers
