//go:build linux

package containers

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/certificates"
)

const (
	apiServerURL  = "https://127.0.0.1:6443"
	namespaceName = "events"
	namespacePath = "/api/v1/namespaces/" + namespaceName
	zoneLabel     = "topology.kubernetes.io/zone"
)

// unverifiedClient accepts any certificate, as the probes of a kubelet do.
var unverifiedClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// controlPlane is the API server, the scheduler and the controllers of Kubernetes.
type controlPlane struct{ token, configPath string }

// startControlPlane creates six machines in three zones, their volumes, and a namespace that admits only restricted pods.
func startControlPlane(t *testing.T, directory string) *controlPlane {
	p := &controlPlane{token: rand.Text(), configPath: filepath.Join(directory, "kubeconfig")}
	authority, err := certificates.OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNodeCertificate([]string{"127.0.0.1"}))
	certificate, key, tokens := filepath.Join(directory, "127.0.0.1.crt"), filepath.Join(directory, "127.0.0.1.key"), filepath.Join(directory, "tokens.csv")
	require.NoError(t, os.WriteFile(tokens, []byte(p.token+",admin,admin,system:masters\n"), 0o600))
	require.NoError(t, os.WriteFile(p.configPath, fmt.Appendf(nil, `{apiVersion: v1, kind: Config, current-context: test,
		clusters: [{name: test, cluster: {server: %q, certificate-authority: ca.crt}}], users: [{name: test, user: {token: %s}}],
		contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]}`, apiServerURL, p.token, namespaceName), 0o600))
	startTool := func(name string, arguments ...string) {
		require.NoError(t, startProcess(t, name, newToolCommand(name, arguments...), make(chan struct{})))
	}
	startTool("etcd", "--data-dir="+filepath.Join(directory, "etcd"))
	startTool("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--advertise-address="+bridgeAddress, "--service-cluster-ip-range=10.90.0.0/24",
		"--tls-cert-file="+certificate, "--tls-private-key-file="+key, "--token-auth-file="+tokens, "--service-account-issuer=test",
		"--service-account-key-file="+certificate, "--service-account-signing-key-file="+key,
		"--disable-admission-plugins=TaintNodesByCondition", "--feature-gates=PodTopologyLabelsAdmission=true")
	require.Eventually(t, func() bool { return p.sendRequest("GET", "/readyz", nil, nil) == nil }, 2*time.Minute, 200*time.Millisecond)
	common := []string{"--kubeconfig=" + p.configPath, "--leader-elect=false", "--secure-port=0"}
	startTool("kube-scheduler", common...)
	startTool("kube-controller-manager", append(common, "--controllers=statefulset,job,disruption,serviceaccount,garbagecollector,persistentvolume-binder")...)

	createObject := func(resource, format string, arguments ...any) {
		require.NoError(t, p.sendRequest("POST", "/api/v1/"+resource, json.RawMessage(fmt.Sprintf(format, arguments...)), nil))
	}
	createObject("namespaces", `{"metadata": {"name": %q, "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`, namespaceName)
	for index := range 6 {
		name := fmt.Sprint("machine", index)
		createObject("nodes", `{"metadata": {"name": %q, "labels": {"kubernetes.io/hostname": %[1]q, %q: "zone%d"}},
			"status": {"allocatable": {"cpu": "8", "memory": "32Gi", "pods": "100"}}}`, name, zoneLabel, index/2)
		createObject("persistentvolumes", `{"metadata": {"name": "volume%d"},
			"spec": {"capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`, index)
	}
	return p
}

// sendRequest encodes body, and decodes the response into result. Both may be nil.
func (p *controlPlane) sendRequest(method, path string, body, result any) error {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // The server reports an empty body.
	}
	request, err := http.NewRequest(method, apiServerURL+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	if request.Header.Set("Content-Type", "application/json"); method == "PATCH" {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := unverifiedClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, content)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

func (p *controlPlane) getSecret(name string) (map[string][]byte, error) {
	var secret struct{ Data map[string][]byte }
	err := p.sendRequest("GET", namespacePath+"/secrets/"+name, nil, &secret)
	return secret.Data, err
}

func (p *controlPlane) runHelm(arguments ...string) error {
	command := newToolCommand("helm", append(arguments, "--kubeconfig="+p.configPath)...)
	command.Env = append(os.Environ(), "HOME="+filepath.Dir(p.configPath))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("helm %v: %w\n%s", arguments, err, output)
	}
	return nil
}
