//go:build linux

package containers

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	toolsVariable     = "TAGSTORE_CONTAINER_TOOLS"
	isolationVariable = "TAGSTORE_CONTAINER_TEST_IS_ISOLATED"
	repositoryRoot    = "../../.."
	bridgeAddress     = "10.89.0.1"
	imageUser         = 65532
)

// TestMain restarts the tests in new namespaces, so that their mounts, addresses and processes end with them.
func TestMain(m *testing.M) {
	switch {
	case os.Getenv(toolsVariable) == "":
		fmt.Println("skipped: " + toolsVariable + " is not set; run .ci/containers")
	case os.Getenv(isolationVariable) == "":
		command := exec.Command("unshare", append([]string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}, os.Args...)...)
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), isolationVariable+"=1"), os.Stdout, os.Stderr
		if err := command.Run(); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
	default:
		m.Run()
	}
}

func newToolCommand(name string, arguments ...string) *exec.Cmd {
	return exec.Command(filepath.Join(os.Getenv(toolsVariable), name), arguments...)
}

func runScript(format string, arguments ...any) error {
	script := fmt.Sprintf(format, arguments...)
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, output)
	}
	return nil
}

// engine runs the binary of the Dockerfile as the only file of an image.
type engine struct {
	t *testing.T
	// rootsDirectory is a separate file system, so that one unmount detaches all volumes.
	rootsDirectory, volumesDirectory, hostsPath string
}

// lastAddress gives each container a new IP address.
var lastAddress atomic.Int32

func newEngine(t *testing.T) *engine {
	e := newEngineWithoutImage(t)
	e.buildImage()
	return e
}

func newEngineWithoutImage(t *testing.T) *engine {
	e := &engine{t: t, rootsDirectory: t.TempDir(), volumesDirectory: t.TempDir(), hostsPath: filepath.Join(t.TempDir(), "hosts")}
	require.NoError(t, syscall.Mount("tmpfs", e.rootsDirectory, "tmpfs", 0, ""))
	t.Cleanup(func() {
		require.NoError(t, syscall.Unmount(e.rootsDirectory, syscall.MNT_DETACH))
		require.NoError(t, runScript("umount --lazy /etc/hosts /run; ip link delete pods"))
	})
	require.NoError(t, e.setHosts(nil))
	require.NoError(t, runScript(`mount --bind %s /etc/hosts; mount -t tmpfs tmpfs /run; ip link set lo up
		ip link add name pods address 02:00:00:00:00:01 type bridge; ip address add %s/16 dev pods; ip link set pods up`, e.hostsPath, bridgeAddress))
	return e
}

// buildImage runs the build command of the Dockerfile on the files that .dockerignore allows.
func (e *engine) buildImage() {
	dockerfile, err := os.ReadFile(filepath.Join(repositoryRoot, "Dockerfile"))
	require.NoError(e.t, err)
	require.Contains(e.t, string(dockerfile), fmt.Sprintf("USER %d:%[1]d\nWORKDIR /var/lib/tagstore\n", imageUser))
	build := regexp.MustCompile(`(?m)^RUN (.* go build .*)$`).FindSubmatch(dockerfile)[1]
	ignored, err := os.ReadFile(filepath.Join(repositoryRoot, ".dockerignore"))
	require.NoError(e.t, err)
	allowed := bytes.ReplaceAll(bytes.Join(regexp.MustCompile(`(?m)^!.*$`).FindAll(ignored, -1), []byte(" ")), []byte("!"), nil)
	require.NoError(e.t, runScript("tar -C %s --exclude node_modules --exclude testdata -c %s | tar -C %s -x; cd %[3]s; export VERSION=test; %s",
		repositoryRoot, allowed, e.t.TempDir(), bytes.Replace(build, []byte("/image"), []byte(e.rootsDirectory), 1)))
}

// setHosts replaces the names that all containers and the test resolve. It keeps the file, which they have mounted.
func (e *engine) setHosts(lines []string) error {
	file, err := os.OpenFile(e.hostsPath, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintf(file, "%-8192s", "127.0.0.1 localhost\n"+strings.Join(lines, "\n")+"\n")
	return err
}

// openVolume returns the directory of a volume, which the image's user owns.
func (e *engine) openVolume(name string) (string, error) {
	directory := filepath.Join(e.volumesDirectory, name)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	return directory, os.Chown(directory, imageUser, imageUser)
}

type container struct {
	address string
	command *exec.Cmd
	exited  chan struct{}
}

// startContainer mounts the directories in mounts, whose keys are paths in the container.
func (e *engine) startContainer(name string, arguments, environment []string, mounts map[string]string) (*container, error) {
	number := lastAddress.Add(1)
	c := &container{address: fmt.Sprintf("10.89.1.%d", number), exited: make(chan struct{})}
	namespace := fmt.Sprint("pod", number)
	root := filepath.Join(e.rootsDirectory, namespace)
	err := runScript(`ip netns add %[1]s; ip link add name %[1]s type veth peer name eth0 netns %[1]s; ip link set %[1]s master pods up
		ip -n %[1]s address add %[2]s/16 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up
		mkdir -p %[3]s; cd %[3]s; mkdir -p etc proc var/lib/tagstore; touch etc/hosts; ln ../tagstore .
		mount --bind /etc/hosts etc/hosts; mount --bind /proc proc`, namespace, c.address, root)
	for path, directory := range mounts {
		if err == nil {
			err = runScript("mkdir -p %s; mount --bind %s %[1]s", root+path, directory)
		}
	}
	if err != nil {
		return nil, err
	}
	c.command = exec.Command("nsenter", append([]string{"--net=/run/netns/" + namespace, "unshare", "--root=" + root, "--wd=/var/lib/tagstore",
		fmt.Sprint("--setuid=", imageUser), fmt.Sprint("--setgid=", imageUser), "/tagstore"}, arguments...)...)
	c.command.Env = append(environment, "PATH="+os.Getenv("PATH"))
	return c, startProcess(e.t, name, c.command, c.exited)
}

// startProcess closes exited when command ends. At the end of the test it kills command, and logs its output after a failure.
func startProcess(t *testing.T, name string, command *exec.Cmd, exited chan struct{}) error {
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		if <-exited; t.Failed() {
			t.Logf("output of %s:\n%s", name, output.Bytes()[max(output.Len()-3000, 0):])
		}
	})
	return nil
}

func (c *container) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}
