#!/usr/bin/env python3
"""A center node that is paused with an unread change applies it when it resumes, and so undoes a later change.

A proxy in front of center-0 pauses it just before the request of `token create` arrives. The command succeeds on
another node, and the token is revoked. Then center-0 resumes. The control resumes it before the revocation.
process: the proxy forwards everything at once, as the kernel of a stopped process receives it.
machine: it drops what follows the request, as a paused or cut-off machine misses the close of the connection.
"""

import contextlib
import shutil
import signal
import socket
import threading
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import SetupError, get_node_address
from harness.script import IS_CONTROL, get_variant, run_test

# With a long token name, only the client's certificate and the change fill an encrypted TLS record of this size.
MIN_RECORD_SIZE = 190
APPLICATION_DATA = 23


def copy_responses(server: socket.socket, client: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := server.recv(65536):
            client.sendall(data)


def run_proxy(cluster: Cluster, listener: socket.socket, server: socket.socket, is_paused: threading.Event) -> None:
    client, _ = listener.accept()
    threading.Thread(target=copy_responses, args=(server, client), daemon=True).start()
    stream, large_count, pause_time = client.makefile("rb"), 0, 0.0
    drops_rest = get_variant("process", "machine") == "machine"
    with contextlib.suppress(OSError):
        while header := stream.read(5):
            body = stream.read(int.from_bytes(header[3:], "big"))
            large_count += header[0] == APPLICATION_DATA and len(body) >= MIN_RECORD_SIZE
            if large_count == 2 and not is_paused.is_set():
                cluster.send_signal(signal.SIGSTOP, "center-0")
                is_paused.set()
                time.sleep(0.05)
                pause_time = time.time()
            if not (drops_rest and is_paused.is_set() and time.time() > pause_time + 0.5):
                server.sendall(header + body)
    if not drops_rest:
        server.shutdown(socket.SHUT_RDWR)


def is_token_valid(cluster: Cluster, token: str) -> bool:
    original, cluster.environment["FOGSUM_TOKEN"] = cluster.environment["FOGSUM_TOKEN"], token
    result = cluster.run_command("totals", check=False)
    cluster.environment["FOGSUM_TOKEN"] = original
    return result.returncode == 0


def test_revocation(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_servers({"elm": 6}, lead_s=18)
    host, proxy_host = get_node_address("center-0"), "127.0.74.99"
    config = Path(shutil.copytree("deployment/operator-0", "operator"), "config.yaml")
    text = config.read_text()
    port = int(text.partition("centers:")[2].partition(f"{host}:")[2].split()[0].strip(",]\"'"))
    config.write_text(text.replace(f"{host}:{port}", f"{proxy_host}:{port}"))
    listener = socket.create_server((proxy_host, port))
    for attempt in range(1, 4):
        name, is_paused = f"{attempt}{'x' * 120}", threading.Event()
        cluster.run_command("status --wait", is_logged=False)
        server = socket.create_connection((host, port))
        threading.Thread(target=run_proxy, args=(cluster, listener, server, is_paused), daemon=True).start()
        token = cluster.run_command(f"token create {name} --scopes totals --config {config}").stdout.strip()
        if not is_paused.is_set():
            raise SetupError("the proxy has not seen the change")
        if IS_CONTROL:
            cluster.send_signal(signal.SIGCONT, "center-0")
            time.sleep(5)
        cluster.run_command(f"token revoke {name}")
        if is_token_valid(cluster, token):
            raise SetupError("the token is valid right after its revocation")
        cluster.send_signal(signal.SIGCONT, "center-0")
        time.sleep(5)
        cluster.run_command("token list")
        if is_token_valid(cluster, token):
            return True, f"in attempt {attempt}, the revoked token reads totals again"
    return False, "3 revoked tokens stay invalid"


run_test(test_revocation, cutoff_s=1, deadline_s=1.9)
