package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// nodeProcess is the parent's handle of one center node.
type nodeProcess struct {
	// config lacks the deployment and its secrets, which centertest derives.
	config config.Center
	admin  rpcgrpc.AdminClient
	api    *client.Client
	// command is nil while the node is down.
	command           *exec.Cmd
	clockInput        io.Writer
	clockOutput       io.Reader
	peakResidentBytes int64
}

// runNode is the child process. It reads its wall clock from standard input,
// confirms each value on standard output, and exits when its parent does.
func runNode(configPath string) {
	var c config.Center
	requireNoError(json.Unmarshal(schemetest.Must(os.ReadFile(configPath)), &c))
	fleet := centertest.NewFleet()
	c.Deployment, c.Secrets = fleet.Deployment, fleet.Secrets
	var unixNano atomic.Int64
	readClock := func() {
		var value int64
		if _, err := fmt.Scanln(&value); err != nil {
			os.Exit(0)
		}
		unixNano.Store(value)
		fmt.Println()
	}
	readClock()
	go func() {
		for {
			readClock()
		}
	}()
	h := host.System()
	h.Now = func() time.Time { return time.Unix(0, unixNano.Load()) }
	requireNoError(center.Run(context.Background(), &c, h, slog.New(slog.NewTextHandler(os.Stderr, nil))))
}

func (n *nodeProcess) start(ctx context.Context, now time.Time) {
	configPath := n.config.DataDirectory + ".json"
	requireNoError(os.WriteFile(configPath, schemetest.Must(json.Marshal(n.config)), 0o600))
	log := schemetest.Must(os.OpenFile(n.config.DataDirectory+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	n.command = exec.CommandContext(ctx, schemetest.Must(os.Executable()), "-run-node", configPath)
	n.command.Env, n.command.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *processorCount)), log
	n.clockInput, n.clockOutput = schemetest.Must(n.command.StdinPipe()), schemetest.Must(n.command.StdoutPipe())
	requireNoError(n.command.Start())
	n.setClock(now)
}

func (n *nodeProcess) setClock(now time.Time) {
	if n.command != nil {
		schemetest.Must(fmt.Fprintln(n.clockInput, now.UnixNano()))
		schemetest.Must(n.clockOutput.Read(make([]byte, 1)))
	}
}

// kill sends SIGKILL.
func (n *nodeProcess) kill() {
	if n.command == nil {
		return
	}
	// The maximum in a child's rusage includes its parent's memory before exec.
	n.peakResidentBytes = max(n.peakResidentBytes, n.readStatusBytes("VmHWM"))
	requireNoError(n.command.Process.Kill())
	_ = n.command.Wait() // It reports the signal.
	n.command = nil
}

func (n *nodeProcess) readCPUTime() time.Duration {
	if n.command == nil {
		return 0
	}
	const userField, systemField, clockTick = 11, 12, 10 * time.Millisecond
	_, fields, _ := strings.Cut(n.readProcFile("stat"), ") ")
	return time.Duration(parseField(fields, userField)+parseField(fields, systemField)) * clockTick
}

func (n *nodeProcess) readStatusBytes(field string) int64 {
	_, kibibytes, _ := strings.Cut(n.readProcFile("status"), field+":")
	return parseField(kibibytes, 0) << 10
}

func (n *nodeProcess) readProcFile(name string) string {
	return string(schemetest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", n.command.Process.Pid, name))))
}

func parseField(text string, index int) int64 {
	return schemetest.Must(strconv.ParseInt(strings.Fields(text)[index], 10, 64))
}

func (n *nodeProcess) measureDiskBytes() (size int64) {
	requireNoError(filepath.Walk(n.config.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		size += schemetest.Must(info, err).Size()
		return nil
	}))
	return size
}
