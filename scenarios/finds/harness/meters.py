"""Starts `fogsum meter run`, and supplies its readings."""

import contextlib
import hashlib
import itertools
import random
import subprocess
import threading

FILE_DURATION_S = 2400


def compute_reading(meter, index):
    """Returns a pseudorandom reading in Wh."""
    return int.from_bytes(hashlib.sha256(f"{meter}/{index}".encode()).digest()[:4], "big") % 12000 - 2000


def start_meter(cluster, meter, flags="", **popen_options):
    command = (
        f"meter run --state meters/{meter} --deployment meters/deployment.yaml "
        f"--route routes/{meter.split('-')[0]}.route --listen {cluster.get_meter_address(meter)}:0 {flags}"
    )
    return cluster.start_process(meter, command, stdin=subprocess.PIPE, **popen_options)


def write_input(cluster, meter, text):
    """Writes text to the standard input of meter, unless it has exited."""
    with contextlib.suppress(BrokenPipeError):
        cluster.processes[meter].stdin.write(text.encode())


def start_file_meters(cluster, meters, **popen_options):
    cluster.checked_meters.update(meters)
    indexes = range(FILE_DURATION_S // cluster.clock.interval_s)
    for meter in meters:
        rows = (f"{cluster.clock.format_start(index)},{compute_reading(meter, index)}" for index in indexes)
        start_meter(cluster, meter, f"--readings {cluster.write_csv('interval_start,wh', rows)}", **popen_options)


def start_line_meters(cluster, meters, cutoff_fractions=(0.02, 0.1, 0.3, 0.55)):
    """Starts meters that get each reading as a line, a random one of cutoff_fractions after its close."""
    clock, generator = cluster.clock, random.Random(0)

    def write_readings():
        for index in itertools.count():
            for fraction, meter in sorted((generator.choice(cutoff_fractions), meter) for meter in meters):
                clock.sleep_until(index + 1, fraction * cluster.cutoff_s)
                line = f"{clock.format_start(index)},{compute_reading(meter, index)},{clock.interval_s},0\n"
                write_input(cluster, meter, line)

    cluster.checked_meters.update(meters)
    for meter in meters:
        start_meter(cluster, meter)
    threading.Thread(target=write_readings, daemon=True).start()


def has_receipt(cluster, meter, index):
    start = cluster.clock.format_start(index)
    return any(event["interval_start"] == start for event in cluster.list_events(meter, "receipted"))
