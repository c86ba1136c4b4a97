package main

// The parent runs its own executable as each center node and driver, and sends it requests as JSON.

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// childConfig has exactly one of its fields.
type childConfig struct {
	Node   *nodeConfig
	Driver *driverConfig
}

func runChild(configPath string) {
	var c childConfig
	if requireNoError(json.Unmarshal(schemetest.Must(os.ReadFile(configPath)), &c)); c.Node != nil {
		runNode(*c.Node)
	} else {
		runDriver(*c.Driver)
	}
}

// serveParent answers the requests on standard input, and exits when the parent does.
func serveParent[Request, Response any](handle func(Request) Response) {
	requests := make(chan Request)
	go func() { // It also notices the end of the input while handle waits for a center that is gone.
		for decoder := json.NewDecoder(os.Stdin); ; {
			var request Request
			if decoder.Decode(&request) != nil {
				os.Exit(0)
			}
			requests <- request
		}
	}()
	for request := range requests {
		requireNoError(json.NewEncoder(os.Stdout).Encode(handle(request)))
	}
}

// child is the parent's handle of a running process.
type child struct {
	command   *exec.Cmd
	logPath   string
	requests  *json.Encoder
	responses *json.Decoder
}

// startChild writes the files pathPrefix.json and pathPrefix.log. cpuList is for taskset, or empty.
func startChild(ctx context.Context, pathPrefix string, c childConfig, cpuList string, environment ...string) *child {
	requireNoError(os.WriteFile(pathPrefix+".json", schemetest.Must(json.Marshal(c)), 0o600))
	log := schemetest.Must(os.OpenFile(pathPrefix+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	arguments := []string{schemetest.Must(os.Executable()), "-run-child", pathPrefix + ".json"}
	if cpuList != "" {
		arguments = append([]string{"taskset", "--cpu-list", cpuList}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stderr = append(os.Environ(), environment...), log
	started := &child{
		command: command, logPath: log.Name(), requests: json.NewEncoder(schemetest.Must(command.StdinPipe())),
		responses: json.NewDecoder(schemetest.Must(command.StdoutPipe())),
	}
	requireNoError(command.Start())
	return started
}

func (c *child) sendRequest(request, response any) {
	err := c.requests.Encode(request)
	if err == nil {
		err = c.responses.Decode(response)
	}
	if err != nil {
		panic(fmt.Sprintf("a child process has failed, see %s: %v", c.logPath, err))
	}
}

// kill sends SIGKILL.
func (c *child) kill() {
	_ = c.command.Process.Kill() // It fails only if the process has exited.
	_ = c.command.Wait()         // It reports the signal.
}

func (c *child) readCPUTime() time.Duration {
	const userField, systemField, clockTick = 11, 12, 10 * time.Millisecond
	_, fields, _ := strings.Cut(c.readProcFile("stat"), ") ")
	return time.Duration(parseField(fields, userField)+parseField(fields, systemField)) * clockTick
}

// readStatusBytes returns 0 for a process that has exited.
func (c *child) readStatusBytes(field string) int64 {
	_, kibibytes, found := strings.Cut(c.readProcFile("status"), field+":")
	if !found {
		return 0
	}
	return parseField(kibibytes, 0) << 10
}

func (c *child) readProcFile(name string) string {
	return string(schemetest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", c.command.Process.Pid, name))))
}

func parseField(text string, index int) int64 {
	return schemetest.Must(strconv.ParseInt(strings.Fields(text)[index], 10, 64))
}
