"""Runs fogsum commands and servers in the working directory."""

import json
import os
import shlex
import signal
import subprocess
import textwrap
from pathlib import Path


class SetupError(Exception):
    """A step failed that the script needs before it can judge its bug."""


class CommandError(SetupError):
    """A command exited with a nonzero status."""


def get_node_number(node):
    """Returns the last byte of the address of node, which is also its group ID and its connection mark."""
    role, index = node.split("-")
    return {"center": 10, "fog": 20}[role] + int(index)


def get_node_address(node):
    return f"127.0.74.{get_node_number(node)}"


class ProcessRunner:
    def __init__(self, binary, clock):
        self.binary, self.clock, self.processes = binary, clock, {}
        self.environment = dict(os.environ, FOGSUM_CONFIG="deployment/operator-0/config.yaml", GOMAXPROCS="2")

    def run_command(self, command, check=True, is_logged=True, timeout_s=120):
        result = subprocess.run(
            [self.binary, *shlex.split(command)],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        if is_logged:
            print(f"[{self.clock.get_index():.1f}] fogsum {command}: exit status {result.returncode}")
            print(textwrap.indent((result.stdout + result.stderr).strip()[:1500], "    "))
        if check and result.returncode:
            raise CommandError(f"fogsum {command}: {' '.join(result.stderr.split())}")
        return result

    def start_process(self, name, command, **popen_options):
        with open(f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "bufsize": 0, **popen_options}
            process = subprocess.Popen([self.binary, *shlex.split(command)], env=self.environment, **options)
        self.processes[name] = process
        return process

    def start_nodes(self, *nodes):
        for node in nodes:
            command = f"{node.split('-')[0]} --config deployment/{node}/config.yaml"
            self.start_process(node, command, group=get_node_number(node))

    def send_signal(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        self.send_signal(signal_number, *names)
        for name in names:
            self.processes[name].wait(30)

    def kill_processes(self, *names):
        self.stop_processes(*names, signal_number=signal.SIGKILL)

    def read_log(self, name):
        return Path(f"{name}.log").read_text(errors="replace").splitlines()

    def list_events(self, meter, kind):
        lines = [line for line in self.read_log(meter) if line.startswith("{") and line.endswith("}")]
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def list_reasons(self, meter, kind):
        return sorted({event["reason"] for event in self.list_events(meter, kind)})
