package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 10 * time.Second

type member struct {
	Node
	peerListenAddress string
	process           *process
	// binary, unless empty, replaces Config.Binary.
	binary string
	// arguments follow Config.ServeArguments.
	arguments []string
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// startProcess requires c.mutex.
func (c *Cluster) startProcess(index int) error {
	if c.stopped {
		return errors.New("the cluster is stopped")
	}
	target := c.members[index]
	logFile, err := os.OpenFile(target.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	target.Command = c.buildCommand(target)
	command := exec.Command(target.Command[0], target.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	child := &process{command: command, exited: make(chan struct{})}
	if err := child.startCommand(func(err error) { c.reportExit(index, err) }); err != nil {
		return fmt.Errorf("start node %d: %w", index, err)
	}
	target.process, target.PID = child, command.Process.Pid
	return nil
}

func (c *Cluster) reportExit(index int, err error) {
	c.mutex.Lock()
	node, stopped := c.members[index].Node, c.stopped
	c.mutex.Unlock()
	if !stopped && c.config.OnExit != nil {
		c.config.OnExit(index, node, err)
	}
}

func (p *process) startCommand(onExit func(error)) error {
	started := make(chan error)
	go func() {
		// The parent death signal fires when the creating thread ends, so this
		// goroutine owns its thread for the lifetime of the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		started <- err
		if err == nil {
			err = p.command.Wait()
			close(p.exited)
			onExit(err)
		}
	}()
	return <-started
}

// stopCommand and killCommand ignore signal errors, which mean that the process has ended.
func (p *process) stopCommand() {
	_ = p.command.Process.Signal(syscall.SIGTERM)
	_ = p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.killCommand()
	}
}

func (p *process) killCommand() {
	_ = p.command.Process.Kill()
	<-p.exited
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (c *Cluster) getProcess(index int) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index < 0 || index >= len(c.members) || c.members[index].process == nil {
		return nil, fmt.Errorf("node %d was never started", index)
	}
	return c.members[index].process, nil
}

// IsRunning reports whether the node's process exists, paused or not.
func (c *Cluster) IsRunning(index int) bool {
	child, err := c.getProcess(index)
	return err == nil && child.isRunning()
}

// KillNode sends SIGKILL and waits for the process to end.
func (c *Cluster) KillNode(index int) error { return c.endNode(index, (*process).killCommand) }

// StopNode shuts the node down gracefully and waits for the process to end.
func (c *Cluster) StopNode(index int) error { return c.endNode(index, (*process).stopCommand) }

// PauseNode freezes the node with SIGSTOP.
func (c *Cluster) PauseNode(index int) error { return c.signalNode(index, syscall.SIGSTOP) }

// ResumeNode continues a paused node.
func (c *Cluster) ResumeNode(index int) error { return c.signalNode(index, syscall.SIGCONT) }

// ReloadNode makes the node read its certificates and tokens again.
func (c *Cluster) ReloadNode(index int) error { return c.signalNode(index, syscall.SIGHUP) }

// RestartNode kills the node if it is running, and starts it with its usual
// command. It does not wait for readiness.
func (c *Cluster) RestartNode(index int) error {
	if err := c.KillNode(index); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.members[index].process.isRunning() {
		return nil // A concurrent call has restarted it.
	}
	if err := c.startProcess(index); err != nil {
		return err
	}
	return c.writeManifest()
}

func (c *Cluster) endNode(index int, end func(*process)) error {
	child, err := c.getProcess(index)
	if err == nil {
		end(child)
	}
	return err
}

func (c *Cluster) signalNode(index int, signal os.Signal) error {
	child, err := c.getProcess(index)
	if err != nil {
		return err
	}
	return child.command.Process.Signal(signal)
}
