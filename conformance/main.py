"""Runs the conformance meter. README.md describes its input and output."""

import argparse
import functools
import select
import socket
import sys
from pathlib import Path

from deployment import build_enrollment_record, parse_deployment
from meter import CAPABILITY_REACTIVE, Meter
from primitives import generate_key_pair, require
from state import State


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_id", type=bytes.fromhex, help="the ID of the root to pin, in hexadecimal")
    parser.add_argument("deployment", type=Path, help="the path of deployment.yaml")
    parser.add_argument("route", type=Path, help="the path of the neighborhood's route file")
    parser.add_argument("--reactive", action="store_true", help="state that the readings have reactive energy")
    arguments = parser.parse_args()
    log_event = functools.partial(print, flush=True)
    identity, epoch_key = generate_key_pair(), generate_key_pair()
    log_event(build_enrollment_record(identity, arguments.root_id, epoch_key.public).hex())
    # select cannot see lines in a read buffer, so standard input is unbuffered.
    with open(sys.stdin.fileno(), "rb", buffering=0) as lines, socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        lines.readline()
        deployment = parse_deployment(arguments.deployment.read_text(encoding="utf-8"))
        require(deployment.root.compute_id() == arguments.root_id, "the deployment file's root is not root_id")
        meter = Meter(udp_socket, State(deployment, identity, epoch_key), arguments.route.read_bytes(), log_event)
        meter.capabilities |= CAPABILITY_REACTIVE if arguments.reactive else 0
        while True:
            meter.complete_setup()
            if udp_socket.fileno() in select.select([udp_socket.fileno(), lines.fileno()], [], [])[0]:
                meter.serve_datagram(timeout_s=1)
            elif (line := lines.readline()).startswith(b"outage "):
                meter.outages.append(int(line.split()[1]))
            elif line:
                interval, *values, duration_s = line.split()
                meter.report_reading(int(interval), list(map(int, values)), float(duration_s))
            else:
                return


if __name__ == "__main__":
    main()
