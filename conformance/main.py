"""Runs the conformance meter. README.md describes its input and output."""

import argparse
import functools
import secrets
import select
import socket
import sys
from pathlib import Path

from meter import Meter
from primitives import derive_public_key
from roster import parse_deployment


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path, help="the path of deployment.yaml")
    parser.add_argument("route", type=Path, help="the path of the neighborhood's route file")
    arguments = parser.parse_args()
    log_event = functools.partial(print, flush=True)
    private_key = secrets.token_bytes(32)
    log_event(derive_public_key(private_key).hex())
    # select cannot see lines in a read buffer, so standard input is unbuffered.
    with open(sys.stdin.fileno(), "rb", buffering=0) as lines, socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        lines.readline()
        deployment = parse_deployment(arguments.deployment.read_text(encoding="utf-8"))
        meter = Meter(udp_socket, private_key, deployment, arguments.route.read_bytes(), log_event)
        while True:
            while meter.needs_sync:
                meter.sync_rosters()
            if udp_socket.fileno() in select.select([udp_socket.fileno(), lines.fileno()], [], [])[0]:
                meter.serve_datagram(timeout_s=1)
            elif line := lines.readline():
                interval, reading_wh, duration_s = line.split()
                meter.report_reading(int(interval), int(reading_wh), float(duration_s))
            else:
                return


if __name__ == "__main__":
    main()
