package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"sync"
	"syscall"
	"time"

	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

const (
	// restartDelay is the time after which a node that exited by itself is
	// started again, as a service manager would.
	restartDelay = time.Second
	// maxUnexpectedExits ends a run whose node fails repeatedly without a fault.
	maxUnexpectedExits = 5
)

// Process is one node across its restarts. Faults may overlap: the node runs
// when every Kill has had its Restart, and every Pause its Resume.
type Process struct {
	NodeConfig
	config   Config
	failures chan<- error

	mutex                 sync.Mutex
	child                 *child // nil while the node is down
	startCount            int
	killCount, pauseCount int
	// diskCorrupted is set from the corruption until the directory is replaced.
	diskCorrupted   bool
	exitedCPU       time.Duration
	peakRSSBytes    int64
	unexpectedExits []string
}

// child is one operating system process.
type child struct {
	command *exec.Cmd
	// conditionsChanged has capacity 1, and exited is closed after the wait.
	conditionsChanged, exited chan struct{}
	sawFullDisk               bool
}

func (p *Process) getLogPath() string {
	return filepath.Join(p.config.LogDirectory, p.Node.String()+".log")
}

func (p *Process) startChild() error {
	if p.child != nil || p.killCount > 0 {
		return nil
	}
	logFile, err := os.OpenFile(p.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.config.Command[0], p.config.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	if p.MaxProcs != 0 {
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(p.MaxProcs))
	}
	control, err := command.StdinPipe()
	if err != nil {
		return err
	}
	start := (*exec.Cmd).Start
	if p.Node.Tier == scenario.TierFog {
		start = startWithTimerSlack
	}
	if err := start(command); err != nil {
		return fmt.Errorf("start %s: %w", p.Node, err)
	}
	parameters := p.Parameters
	parameters.ProfilePrefix = filepath.Join(p.config.LogDirectory, fmt.Sprintf("%s.%d", p.Node, p.startCount))
	p.Parameters.Bootstrap = false
	p.startCount++
	p.child = &child{command, make(chan struct{}, 1), make(chan struct{}), p.Conditions.DiskFull}
	go p.writeControl(p.child, control, parameters)
	go p.superviseChild(p.child)
	if p.pauseCount > 0 {
		return p.sendSignal(syscall.SIGSTOP)
	}
	return nil
}

// writeControl has its own goroutine because a paused child does not read.
func (p *Process) writeControl(c *child, control io.Writer, parameters simnode.Parameters) {
	encoder := json.NewEncoder(control)
	for err := encoder.Encode(parameters); err == nil; {
		p.mutex.Lock()
		conditions := p.Conditions
		p.mutex.Unlock()
		err = encoder.Encode(conditions)
		select {
		case <-c.conditionsChanged:
		case <-c.exited:
			return
		}
	}
}

func (p *Process) superviseChild(c *child) {
	_ = c.command.Wait() // ProcessState has the result
	close(c.exited)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != c {
		return // killed on purpose
	}
	p.reapChild()
	switch {
	case p.diskCorrupted:
		// The node refuses its damaged disk, so the operator replaces it.
		p.diskCorrupted = false
		p.reportFailure(os.RemoveAll(p.DataDirectory))
	case !c.sawFullDisk:
		description := fmt.Sprintf("%s ended by itself (%s): see %s", p.Node, c.command.ProcessState, p.getLogPath())
		if p.unexpectedExits = append(p.unexpectedExits, description); len(p.unexpectedExits) >= maxUnexpectedExits {
			p.reportFailure(errors.New(description))
		}
	}
	time.AfterFunc(restartDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.reportFailure(p.startChild())
	})
}

func (p *Process) reportFailure(err error) {
	if err != nil {
		select {
		case p.failures <- err:
		default:
		}
	}
}

func (p *Process) reapChild() {
	<-p.child.exited
	state := p.child.command.ProcessState
	p.exitedCPU += state.UserTime() + state.SystemTime()
	p.child = nil
}

func (p *Process) sendSignal(signal syscall.Signal) error {
	if p.child == nil {
		return nil
	}
	if err := p.child.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %s to %s: %w", signal, p.Node, err)
	}
	return nil
}

func (p *Process) killChild() error {
	if p.child == nil {
		return nil
	}
	p.measureChild()
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	p.reapChild()
	return nil
}

// Kill sends SIGKILL and waits for the process to end.
func (p *Process) Kill() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount++
	return p.killChild()
}

// Restart undoes one Kill.
func (p *Process) Restart() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount--
	return p.startChild()
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauseCount++
	return p.sendSignal(syscall.SIGSTOP)
}

// Resume undoes one Pause.
func (p *Process) Resume() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pauseCount--; p.pauseCount > 0 {
		return nil
	}
	return p.sendSignal(syscall.SIGCONT)
}

// SetConditions changes the node's clock, network and disk, also for later restarts.
func (p *Process) SetConditions(conditions simnode.Conditions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isUnchanged := reflect.DeepEqual(p.Conditions, conditions)
	p.Conditions = conditions
	if p.child == nil || isUnchanged {
		return
	}
	p.child.sawFullDisk = p.child.sawFullDisk || p.Conditions.DiskFull
	select {
	case p.child.conditionsChanged <- struct{}{}:
	default:
	}
}

func (p *Process) shutDown(gracePeriod time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount++
	if p.child != nil && gracePeriod > 0 && p.pauseCount == 0 && p.sendSignal(syscall.SIGTERM) == nil {
		select {
		case <-p.child.exited:
		case <-time.After(gracePeriod):
		}
	}
	p.reportFailure(p.killChild())
}
