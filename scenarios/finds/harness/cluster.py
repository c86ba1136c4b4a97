"""Provisions a deployment as docs/trial.md describes."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import meters, network, rosters, totals
from .processes import ProcessRunner, SetupError, get_node_address
from .timing import Clock


class Cluster(ProcessRunner):
    def __init__(self, binary, interval_s, cutoff_s, deadline_s):
        super().__init__(binary, Clock(interval_s))
        self.cutoff_s, self.deadline_s = cutoff_s, deadline_s
        self.public_keys, self.file_count = {}, 0
        # totals.list_totals checks each sum whose meters all report meters.compute_reading.
        self.checked_meters, self.wrong_totals = set(), set()

    def make_path(self, extension):
        self.file_count += 1
        return f"file-{self.file_count}.{extension}"

    def write_csv(self, header, rows):
        path = self.make_path("csv")
        Path(path).write_text("\n".join([header, *rows, ""]))
        return path

    def write_keys(self, names):
        return self.write_csv("meter,public_key", (f"{name},{self.public_keys[name]}" for name in names))

    def register_meters(self, names):
        root_id = self.run_command("authority root id authority/root.yaml").stdout.strip()

        def generate_key(name):
            command = f"meter keygen --state meters/{name} --root {root_id}"
            return self.run_command(command, is_logged=False).stdout.strip()

        with ThreadPoolExecutor(4) as pool:
            self.public_keys.update(zip(names, pool.map(generate_key, names), strict=True))
        self.run_command(f"authority register authority {self.write_keys(names)} --manufacturer trial")

    def get_meter_address(self, meter):
        subnet, host = divmod(list(self.public_keys).index(meter), 250)
        return f"127.1.{subnet}.{host + 1}"

    def list_replicas(self, neighborhood):
        rows = json.loads(self.run_command("neighborhood list --json", is_logged=False).stdout)
        return next(row["replicas"] for row in rows if row["neighborhood"] == neighborhood)

    def create_token(self):
        result = self.run_command("token create test --scopes totals,meters,health", is_logged=False)
        self.environment["FOGSUM_TOKEN"] = result.stdout.strip()

    def start_servers(
        self,
        sizes,
        center_count=3,
        fog_count=3,
        substations=None,
        feeders=None,
        has_nat=False,
        init_flags="",
        expiry_index=None,
        lead_s=None,
    ):
        """Enrolls the meters NAME-1 to NAME-sizes[NAME] in each neighborhood NAME, and starts every node.

        Substation sN has the node fog-N. substations and feeders are in the order of sizes, and by default are
        s0, s1, ... and f1. The first interval starts at least lead_s after `fogsum init`.
        """
        self.members = {name: [f"{name}-{index + 1}" for index in range(size)] for name, size in sizes.items()}
        self.meters = [meter for members in self.members.values() for meter in members]
        self.centers = [f"center-{index}" for index in range(center_count)]
        self.fogs = [f"fog-{index}" for index in range(fog_count)]
        network.create_rules(self.centers + self.fogs)
        if has_nat:
            network.enable_nat(self.deadline_s / 4)
        Path("meters").mkdir()
        self.run_command("authority init authority --trial")
        self.register_meters(self.meters)
        grid_flags = self.write_grid(
            substations or [f"s{index % fog_count}" for index in range(len(sizes))],
            feeders or ["f1"] * len(sizes),
            has_nat,
        )
        self.clock.schedule_first_interval(lead_s or 12 + len(self.meters) / 25)
        self.run_command(
            f"init deployment {grid_flags} --root authority/root.yaml {init_flags} "
            f"--centers {','.join(map(get_node_address, self.centers))} --from {self.clock.format_start(0)} "
            f"--interval {self.clock.interval_s}s --cutoff {self.cutoff_s}s --deadline {self.deadline_s}s"
        )
        shutil.copy("deployment/deployment.yaml", "meters")  # Meters keep the file of their installation.
        for center in self.centers:
            self.run_command(f"center bootstrap --config deployment/{center}/config.yaml")
        self.start_nodes(*self.centers, *self.fogs)
        if expiry_index:
            rosters.set_proposal_interval(self, "deployment/initial.proposal", rosters.EXPIRY_FIELD, expiry_index)
        self.run_command(f"roster apply {rosters.sign_proposal(self, 'deployment/initial.proposal')}")
        self.run_command("neighborhood routes routes")
        self.create_token()

    def write_grid(self, substations, feeders, has_nat):
        """Writes the input files of `fogsum init`, and returns their flags."""
        sites = zip(self.members, feeders, substations, strict=True)
        meters_path = self.write_csv(
            "meter,neighborhood,feeder,substation",
            (",".join([meter, *site]) for site in sites for meter in self.members[site[0]]),
        )
        nat = "yes" if has_nat else "no"
        substations_path = self.write_csv(
            "substation,ip_address,nat",
            (f"s{index},{get_node_address(fog)},{nat}" for index, fog in enumerate(self.fogs)),
        )
        return f"--meters {meters_path} --substations {substations_path} --keys {self.write_keys(self.meters)}"

    def start_deployment(self, sizes, start_meters=meters.start_file_meters, **server_options):
        """Also starts every meter, and waits for totals that include them all."""
        self.start_servers(sizes, **server_options)
        start_meters(self, self.meters)
        for index in range(1, 15):
            self.clock.sleep_until(index + 1.9)
            if sum(len(row["included"]) for row in totals.list_totals(self, index, index + 1)) == len(self.meters):
                return
        raise SetupError("none of the first 15 intervals includes every meter")
