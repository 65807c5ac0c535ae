//go:build linux

package containers

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// pod has the fields of a Pod that the chart sets and a kubelet reads.
type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName, Hostname, Subdomain, RestartPolicy string
		Containers                                   []struct {
			Args []string
			Env  []struct {
				Name, Value string
				ValueFrom   struct {
					FieldRef     struct{ FieldPath string }
					SecretKeyRef struct{ Name, Key string }
				}
			}
			Ports []struct {
				Name          string
				ContainerPort int
			}
			VolumeMounts                                []struct{ Name, MountPath string }
			StartupProbe, LivenessProbe, ReadinessProbe *probe
		}
		Volumes []struct {
			Name                  string
			PersistentVolumeClaim struct{ ClaimName string }
			Secret                struct {
				SecretName  string
				DefaultMode os.FileMode
				Items       []struct{ Key, Path string }
			}
		}
	}
}

type probe struct {
	HTTPGet                         struct{ Path, Port, Scheme string }
	PeriodSeconds, FailureThreshold int
}

type runningPod struct {
	*container
	phase   string
	isReady bool
	// passedAt is the time of the last successful probes.
	passedAt time.Time
}

// kubelet stands in for the kubelets and the DNS of all machines.
type kubelet struct {
	*engine
	api *controlPlane

	mutex sync.Mutex
	// heldPod is the name of a pod that does not start.
	heldPod string
	// pods is keyed by UID.
	pods map[string]*runningPod
	// addresses lists those that each pod name has had.
	addresses map[string][]string
	// minReadyCount is the fewest ready nodes since the test last set it.
	minReadyCount int
}

func startKubelet(e *engine, api *controlPlane) *kubelet {
	k := &kubelet{engine: e, api: api, pods: map[string]*runningPod{}, addresses: map[string][]string{}}
	var loop sync.WaitGroup
	loop.Go(func() {
		for ; e.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			// As in a kubelet, the next pass repeats what has failed, such as the mount of a missing Secret.
			if err := k.synchronizePods(); err != nil && e.t.Context().Err() == nil {
				e.t.Log(err)
			}
		}
	})
	e.t.Cleanup(loop.Wait)
	return k
}

func (k *kubelet) runLocked(function func()) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	function()
}

func (k *kubelet) synchronizePods() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var list struct{ Items []*pod }
	if err := k.api.sendRequest("GET", namespacePath+"/pods", nil, &list); err != nil {
		return err
	}
	var failures []error
	readyCount := 0
	for _, p := range list.Items {
		failures = append(failures, k.synchronizePod(p))
		if running := k.pods[p.Metadata.UID]; running != nil && running.isReady {
			readyCount++
		}
	}
	k.minReadyCount = min(k.minReadyCount, readyCount)
	return errors.Join(append(failures, k.publishNames(list.Items))...)
}

func (k *kubelet) synchronizePod(p *pod) error {
	running, path := k.pods[p.Metadata.UID], namespacePath+"/pods/"+p.Metadata.Name
	switch isDeleted := p.Metadata.DeletionTimestamp != ""; {
	case isDeleted && (running == nil || running.hasExited()):
		delete(k.pods, p.Metadata.UID)
		return k.api.sendRequest("DELETE", path, map[string]any{"gracePeriodSeconds": 0, "preconditions": map[string]string{"uid": p.Metadata.UID}}, nil)
	case isDeleted && running.phase != "":
		running.phase, running.isReady = "", false
		return running.command.Process.Signal(syscall.SIGTERM)
	case isDeleted || p.Spec.NodeName == "" || p.Metadata.Name == k.heldPod:
		return nil
	}
	mounts, err := k.writeVolumes(p)
	if err != nil {
		return err
	}
	if running == nil {
		return k.startPod(p, mounts)
	}
	phase, settings := "Running", p.Spec.Containers[0]
	if running.hasExited() {
		phase = map[bool]string{true: "Succeeded", false: "Failed"}[running.command.ProcessState.Success()]
		// The cleanup of the test kills the pods, after its context has ended.
		if p.Spec.RestartPolicy != "Never" && running.phase != phase && k.t.Context().Err() == nil {
			k.t.Errorf("pod %s has exited: %s", p.Metadata.Name, running.command.ProcessState)
		}
	}
	readiness := settings.ReadinessProbe
	if running.passesProbe(p, settings.StartupProbe) && running.passesProbe(p, settings.LivenessProbe) && running.passesProbe(p, readiness) {
		running.passedAt = time.Now()
	}
	isReady := phase == "Running" && readiness != nil && time.Since(running.passedAt) < time.Duration(readiness.PeriodSeconds*readiness.FailureThreshold)*time.Second
	if phase == running.phase && isReady == running.isReady {
		return nil
	}
	running.phase, running.isReady = phase, isReady
	condition := map[string]any{"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[isReady], "lastTransitionTime": time.Now()}
	return k.api.sendRequest("PATCH", path+"/status", map[string]any{"status": map[string]any{"phase": phase, "conditions": []any{condition}}}, nil)
}

func (r *runningPod) passesProbe(p *pod, check *probe) bool {
	for _, port := range p.Spec.Containers[0].Ports {
		if check != nil && port.Name == check.HTTPGet.Port {
			response, err := unverifiedClient.Get(fmt.Sprintf("%s://%s:%d%s", check.HTTPGet.Scheme, r.address, port.ContainerPort, check.HTTPGet.Path))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	return false
}

// writeVolumes returns the directories of p by mount path, and brings those of Secrets up to date.
func (k *kubelet) writeVolumes(p *pod) (map[string]string, error) {
	mounts := map[string]string{}
	for _, volume := range p.Spec.Volumes {
		name, secret := volume.PersistentVolumeClaim.ClaimName, volume.Secret
		var files map[string][]byte
		if name == "" {
			data, err := k.api.getSecret(secret.SecretName)
			if err != nil {
				return nil, err
			}
			if name, files = p.Metadata.UID+volume.Name, data; secret.Items != nil {
				files = map[string][]byte{}
			}
			for _, item := range secret.Items {
				files[item.Path] = data[item.Key]
			}
		}
		directory, err := k.openVolume(name)
		for name, content := range files {
			path := filepath.Join(directory, name)
			if current, _ := os.ReadFile(path); err == nil && !bytes.Equal(current, content) {
				err = errors.Join(renameio.WriteFile(path, content, secret.DefaultMode), os.Chown(path, 0, imageUser))
			}
		}
		if err != nil {
			return nil, err
		}
		for _, mount := range p.Spec.Containers[0].VolumeMounts {
			if mount.Name == volume.Name {
				mounts[mount.MountPath] = directory
			}
		}
	}
	return mounts, nil
}

func (k *kubelet) startPod(p *pod, mounts map[string]string) error {
	fields := map[string]string{"metadata.name": p.Metadata.Name, "spec.nodeName": p.Spec.NodeName}
	for label, value := range p.Metadata.Labels {
		fields["metadata.labels['"+label+"']"] = value
	}
	arguments := slices.Clone(p.Spec.Containers[0].Args)
	var environment []string
	for _, variable := range p.Spec.Containers[0].Env {
		value := variable.Value + fields[variable.ValueFrom.FieldRef.FieldPath]
		if reference := variable.ValueFrom.SecretKeyRef; reference.Name != "" {
			data, err := k.api.getSecret(reference.Name)
			if err != nil {
				return err
			}
			value = string(data[reference.Key])
		}
		environment = append(environment, variable.Name+"="+value)
		for index := range arguments {
			arguments[index] = strings.ReplaceAll(arguments[index], "$("+variable.Name+")", value)
		}
	}
	started, err := k.startContainer(p.Metadata.Name, arguments, environment, mounts)
	if err == nil {
		k.pods[p.Metadata.UID] = &runningPod{container: started, phase: "Pending"}
		k.addresses[p.Metadata.Name] = append(k.addresses[p.Metadata.Name], started.address)
	}
	return err
}

// publishNames resolves each service to the pods that it selects, and gives those of a headless one their own names.
func (k *kubelet) publishNames(pods []*pod) error {
	var services struct {
		Items []struct {
			Metadata struct{ Name string }
			Spec     struct {
				Selector                 map[string]string
				PublishNotReadyAddresses bool
			}
		}
	}
	if err := k.api.sendRequest("GET", namespacePath+"/services", nil, &services); err != nil {
		return err
	}
	var lines []string
	for _, service := range services.Items {
		name := service.Metadata.Name + "." + namespaceName + ".svc.cluster.local"
		for _, p := range pods {
			labels := maps.Clone(p.Metadata.Labels)
			maps.Copy(labels, service.Spec.Selector)
			if running := k.pods[p.Metadata.UID]; running != nil && maps.Equal(labels, p.Metadata.Labels) && (running.isReady || service.Spec.PublishNotReadyAddresses) {
				if lines = append(lines, running.address+" "+name); p.Spec.Subdomain == service.Metadata.Name {
					lines = append(lines, running.address+" "+p.Spec.Hostname+"."+name)
				}
			}
		}
	}
	return k.setHosts(lines)
}
