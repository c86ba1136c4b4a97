"""Runs a fogsum cluster of real processes in a private network namespace, and checks its totals."""
import atexit, json, os, random, shlex, shutil, signal, subprocess, sys, tempfile, time, traceback, zlib
from datetime import datetime, timezone

IS_CONTROL = os.environ.get("CONTROL") == "1"


class SetupError(Exception):
    pass


def format_time(unix_seconds):
    return datetime.fromtimestamp(int(unix_seconds), timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def compute_reading(meter, interval):
    return zlib.crc32(f"{meter}/{interval}".encode()) % 1000 + 20


def log_message(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def run_main(scenario):
    """Calls scenario in a new network namespace. scenario returns (exit_status, message)."""
    if os.environ.get("FOGSUM_IN_NAMESPACE") != "1":
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvpe("unshare", ["unshare", flags, sys.executable] + sys.argv, {**os.environ, "FOGSUM_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        exit_status, message = scenario()
    except Exception as error:
        traceback.print_exc()
        exit_status, message = 2, "set-up failed: " + str(error).replace("\n", " ")
    print(message, flush=True)
    sys.exit(exit_status)


def build_v1_release():
    """Returns the path of the binary of commit cd17f01: $FOGSUM_V1, or a build from $FOGSUM_SOURCE."""
    if os.environ.get("FOGSUM_V1"):
        return os.environ["FOGSUM_V1"]
    directory = tempfile.mkdtemp(prefix="fogsum-cd17f01-")
    atexit.register(shutil.rmtree, directory, True)
    archive = subprocess.check_output(["git", "-C", os.environ["FOGSUM_SOURCE"], "archive", "cd17f01"])
    subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
    subprocess.run(["go", "build", "-o", "fogsum", "./cmd/fogsum"], cwd=directory, check=True)
    return os.path.join(directory, "fogsum")


class Cluster:
    def __init__(self, binary=None, interval_seconds=3, protocol_version=3):
        self.binary = os.path.abspath(binary or os.environ["FOGSUM"])
        self.interval_seconds, self.protocol_version = interval_seconds, protocol_version
        self.directory = tempfile.mkdtemp(prefix="fogsum-operator-")
        self.processes, self.route_by_meter, self.final_rows, self.violations = {}, {}, {}, []
        self.environment = {**os.environ, "GOMAXPROCS": "2", "FOGSUM_CONFIG": "deployment/operator-0/config.yaml"}
        self.token_count = 0
        os.chdir(self.directory)
        os.makedirs("run")
        os.makedirs("meters")
        atexit.register(self.clean_up)

    def clean_up(self):
        self.stop_processes(*self.processes, signal_number=signal.SIGKILL)
        if os.environ.get("KEEP") == "1":
            print("directory:", self.directory, file=sys.stderr)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, arguments, check=True, verbose=False, timeout=120):
        result = subprocess.run([self.binary] + shlex.split(arguments), env=self.environment, text=True,
                                capture_output=True, stdin=subprocess.DEVNULL, timeout=timeout)
        result.text = (result.stdout + result.stderr).strip()
        if verbose:
            log_message(f"$ fogsum {arguments}  [exit {result.returncode}]\n{result.text}")
        if check and result.returncode:
            raise SetupError(f"fogsum {arguments}: {result.text}")
        return result

    def start_process(self, name, arguments):
        with open(f"run/{name}.log", "a") as output:
            self.processes[name] = subprocess.Popen([self.binary] + shlex.split(arguments), env=self.environment,
                                                    stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def list_running(self, prefix):
        return [name for name in self.processes if name.startswith(prefix)]

    def list_exited(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def start_nodes(self, *names):
        for name in names:
            self.start_process(name, f"{name.split('-')[0]} --config deployment/{name}/config.yaml")

    def get_open_interval(self):
        return int(time.time()) // self.interval_seconds

    def wait_intervals(self, count):
        time.sleep(count * self.interval_seconds)

    def generate_keys(self, meters, path):
        root = ""
        if self.protocol_version > 1:
            root = "--root " + self.run_command("authority root id authority/root.yaml").stdout.strip()
        with open(path, "w") as output:
            output.write("meter,public_key\n")
            for meter in meters:
                output.write(f"{meter},{self.run_command(f'meter keygen --state meters/{meter} {root}').stdout}")
        if self.protocol_version > 1:
            self.run_command(f"authority register authority {path} --manufacturer trial")

    def start_meters(self, meters, neighborhood=None):
        for meter in meters:
            route = self.route_by_meter.setdefault(meter, f"meters/{meter}.route")
            if not os.path.exists(route):
                shutil.copy(f"routes/{neighborhood or meter.split('-')[0]}.route", route)
                with open(f"meters/{meter}.csv", "w") as output:
                    output.write("interval_start,wh\n")
                    for interval in range(self.get_open_interval() + 1, self.get_open_interval() + 1200):
                        output.write(f"{format_time(interval * self.interval_seconds)},{compute_reading(meter, interval)}\n")
            self.start_process(meter, f"meter run --state meters/{meter} --deployment meters/deployment.yaml "
                                      f"--route {route} --readings meters/{meter}.csv --listen 127.0.0.1:0")

    def sign_proposal(self, name, exceptions=(), proposal=None):
        flags = "".join(f" --except {exception}" for exception in exceptions) + " --reason trial"
        if not exceptions or self.protocol_version == 1:
            flags = ""
        return self.run_command(f"authority sign authority {proposal or name + '.proposal'} --output {name}.signed --yes{flags}")

    def change_rosters(self, name, command, exceptions=(), lead_intervals=5):
        self.run_command(f"{command} --from {lead_intervals * self.interval_seconds}s --output {name}.proposal")
        self.sign_proposal(name, exceptions)
        self.run_command(f"roster apply {name}.signed")

    def create_token(self):
        self.token_count += 1
        self.environment["FOGSUM_TOKEN"] = self.run_command(
            f"token create export-{self.token_count} --scopes totals,meters,health").stdout.strip()

    def create_deployment(self, neighborhoods, substation_count=3, center_count=3, init_flags=""):
        """neighborhoods maps each name to (meter_count, substation_index)."""
        self.meters = {name: [f"{name}-{index + 1}" for index in range(count)] for name, (count, _) in neighborhoods.items()}
        self.run_command("authority init authority" + (" --trial" if self.protocol_version > 1 else ""))
        self.generate_keys(sum(self.meters.values(), []), "keys.csv")
        with open("meters.csv", "w") as output:
            output.write("meter,neighborhood,feeder,substation\n")
            for name, (_, substation) in neighborhoods.items():
                output.writelines(f"{meter},{name},feeder-1,substation-{substation}\n" for meter in self.meters[name])
        with open("substations.csv", "w") as output:
            output.write("substation,ip_address\n")
            output.writelines(f"substation-{index},127.0.74.{20 + index}\n" for index in range(substation_count))
        root = "--root authority/root.yaml" if self.protocol_version > 1 else "--authority-key authority/public-key.txt"
        milliseconds = 1000 * self.interval_seconds
        self.run_command(
            f"init deployment --meters meters.csv --keys keys.csv --substations substations.csv {root} "
            f"--centers {','.join(f'127.0.74.{10 + index}' for index in range(center_count))} "
            f"--interval {self.interval_seconds}s --cutoff {milliseconds // 3}ms --deadline {milliseconds * 5 // 6}ms "
            f"--from {max(24, 2 * self.interval_seconds)}s {init_flags}")
        shutil.copy("deployment/deployment.yaml", "meters/deployment.yaml")
        self.start_time = time.time()
        centers = [f"center-{index}" for index in range(center_count)]
        for center in centers:
            self.run_command(f"center bootstrap --config deployment/{center}/config.yaml")
        self.start_nodes(*centers, *(f"fog-{index}" for index in range(substation_count)))
        self.sign_proposal("initial", [f"size:{name}" for name, (count, _) in neighborhoods.items() if count < 50],
                           "deployment/initial.proposal")
        self.run_command("roster apply initial.signed")
        self.run_command("neighborhood routes routes")
        self.start_meters(sum(self.meters.values(), []))
        self.create_token()
        if not self.wait_for_publication(neighborhoods, timeout=40 + 6 * self.interval_seconds):
            raise SetupError("the first totals were not published")
        log_message("the first totals are published")

    def start_export(self):
        self.stop_processes("export")
        self.start_process("export", "export export")

    def fetch_rows(self):
        """Returns all rows, and records a violation for each wrong or changed final row."""
        result = self.run_command(f"totals --from {format_time(self.start_time)} --format jsonl --included")
        rows = [json.loads(line) for line in result.stdout.splitlines()]
        for row in rows:
            key = row["neighborhood"], row["interval"]
            if row["status"] == "published":
                expected = sum(compute_reading(meter, row["interval"]) for meter in set(row["included"]))
                if row["total_wh"] != expected:
                    self.violations.append(f"{key}: total_wh is {row['total_wh']}, expected {expected}")
            if row.get("signature"):
                first = self.final_rows.setdefault(key, row)
                changes = {field: (first[field], row.get(field)) for field in first if first[field] != row.get(field)}
                if changes and f"{key} changed: {changes}" not in self.violations:
                    self.violations.append(f"{key} changed: {changes}")
        return rows

    def wait_for_publication(self, neighborhoods, timeout, first_interval=None):
        """Reports whether each neighborhood publishes first_interval, by default the open one, or a later one."""
        first_interval, deadline = first_interval or self.get_open_interval(), time.time() + timeout
        while time.time() < deadline:
            time.sleep(1)
            try:
                rows = self.fetch_rows()
            except SetupError:
                continue
            if set(neighborhoods) <= {row["neighborhood"] for row in rows
                                      if row["status"] == "published" and row["interval"] >= first_interval}:
                return True
        return False

    def read_events(self, meter):
        with open(f"run/{meter}.log") as lines:
            events = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}\n")]
        for event in events:
            if "interval_start" in event:
                start = datetime.fromisoformat(event["interval_start"].replace("Z", "+00:00"))
                event["interval"] = int(start.timestamp()) // self.interval_seconds
        return events

    def check_history(self):
        """Returns the violations so far, with final rows that are gone and acks that a total contradicts."""
        rows = {(row["neighborhood"], row["interval"]): row for row in self.fetch_rows()}
        violations = self.violations + [f"{key} was final, and is now {rows.get(key, {}).get('reason', 'absent')}"
                                        for key in self.final_rows if not rows.get(key, {}).get("signature")]
        published = [row for row in rows.values() if row["status"] == "published"]
        included = {(meter, row["interval"]) for row in published for meter in row["included"]}
        missing = {(meter, row["interval"]) for row in published for meter in row.get("missing_meters") or []}
        for meter in self.route_by_meter:
            for event in self.read_events(meter):
                key = meter, event.get("interval")
                if event["event"] == "acked" and key in missing or event["event"] in ("too_late", "withheld") and key in included:
                    violations.append(f"{key}: the total contradicts the event {event['event']}")
        return violations

    def print_rows(self):
        runs = {}
        for row in self.fetch_rows():
            label = (f"{row['included_count']}/{row['enrolled_count']}" if row["status"] == "published" else
                     f"{row['status']}:{row['reason']}({row.get('reported_count')})")
            sequence = runs.setdefault(row["neighborhood"], [])
            if sequence and sequence[-1][0] == label:
                sequence[-1][1] += 1
            else:
                sequence.append([label, 1])
        for name, sequence in runs.items():
            log_message(f"{name}:", ", ".join(f"{label} x{count}" for label, count in sequence))

    def destroy_center(self):
        """Kills all center nodes, moves their data directories away, and returns a valid --stopped-at."""
        self.centers = self.list_running("center-")
        self.stop_processes(*self.centers, "export", signal_number=signal.SIGKILL)
        for center in self.centers:
            os.rename(f"deployment/{center}/data", f"{center}-data-{random.getrandbits(32)}")
        time.sleep(1)
        return format_time(time.time())

    def restore_center(self, backup, stopped_at, signed_names=(), check=True):
        flags = "".join(f" --rosters {name}.signed" for name in signed_names)
        result = self.run_command(f"center restore {backup} --config deployment/{self.centers[0]}/config.yaml "
                                  f"--stopped-at {stopped_at}{flags}", check=check, verbose=True)
        if result.returncode == 0:
            self.start_nodes(*self.centers)
            self.create_token()
        return result

    def import_exports(self, check=True):
        paths = " ".join(f"export/{name}" for name in sorted(os.listdir("export")) if name.endswith(".jsonl"))
        return self.run_command(f"backup import {paths}", check=check, verbose=True)
