"""Plans, signs and applies roster changes. A command is a planning command without --from and --output."""

import hashlib
import json
import re
from pathlib import Path

from .processes import CommandError

RULES = ("retired", "overlap", "size", "peers", "move", "holders", "closure", "draws")
# Field numbers of RosterProposal.
EFFECTIVE_FIELD, EXPIRY_FIELD = 2, 3


def format_change(cluster, *rows):
    """Returns the command for rows, which have the columns action,meter,neighborhood,feeder,substation."""
    path = cluster.write_csv("action,meter,neighborhood,feeder,substation", rows)
    return f"roster change {path} --keys {cluster.write_keys(cluster.public_keys)} --yes"


def format_move(cluster, meters, destination):
    return format_change(cluster, *(f"move,{meter},{destination}" for meter in meters))


def format_split(cluster):
    """Returns the command that moves six meters of elm to the new neighborhood pine."""
    return format_move(cluster, cluster.members["elm"][:6], "pine,f1,s0")


def set_proposal_interval(cluster, proposal, field_number, index):
    """Edits an unsigned proposal, as for a validity below the minimum of --valid-days.

    It appends the field as a varint of five bytes, which overrides the earlier value.
    """
    interval = cluster.clock.first_interval + index
    first_line, body = Path(proposal).read_bytes().split(b"\n", 1)
    field = bytes([field_number << 3, *(interval >> shift & 127 | 128 for shift in (0, 7, 14, 21)), interval >> 28])
    message = body[: -hashlib.sha256().digest_size] + field
    Path(proposal).write_bytes(first_line + b"\n" + message + hashlib.sha256(message).digest())


def sign_proposal(cluster, proposal, rules=RULES):
    """Signs proposal with each exception to rules that its review names, and returns the signed file."""
    review = cluster.run_command(f"authority review authority {proposal} --details", check=False, is_logged=False)
    exceptions = sorted(set(re.findall(rf"\b(?:{'|'.join(rules)}):[\w-]+", review.stdout + review.stderr)))
    flags = "".join(f" --except {exception}" for exception in exceptions) + (" --reason test" if exceptions else "")
    path = cluster.make_path("signed")
    cluster.run_command(f"authority sign authority {proposal} --output {path} --yes{flags}")
    return path


def plan_change(cluster, command, index=None, lead_count=5):
    """Returns the proposal of command from index, by default lead_count intervals ahead, or None if nothing is due."""
    start = cluster.clock.format_start(index or cluster.clock.get_open_index() + lead_count)
    path = cluster.make_path("proposal")
    cluster.run_command(f"{command} --from {start} --output {path}")
    return path if Path(path).exists() else None


def sign_change(cluster, command, index=None, lead_count=5, expiry_index=None, rules=RULES):
    proposal = plan_change(cluster, command, index, lead_count)
    if expiry_index:
        set_proposal_interval(cluster, proposal, EXPIRY_FIELD, expiry_index)
    return sign_proposal(cluster, proposal, rules)


def apply_change(cluster, command, index=None, **sign_options):
    path = sign_change(cluster, command, index, **sign_options)
    cluster.run_command(f"roster apply {path}")
    return path


def try_change(cluster, command, **sign_options):
    """Returns the error of apply_change, or None."""
    try:
        apply_change(cluster, command, **sign_options)
    except CommandError as error:
        return error
    return None


def apply_change_with_rotation(cluster, command, source, **sign_options):
    """Applies command. If its refusal asks for a rotation of source, it follows that rotation."""
    if error := try_change(cluster, command, **sign_options):
        if f'rotate "{source}" first' not in str(error):
            raise error
        apply_change(cluster, f"roster rotate {source}", **sign_options)
        cluster.clock.sleep_intervals(18)
        apply_change(cluster, command, **sign_options)


def apply_short_epoch(cluster, neighborhood, lead_count, interval_count):
    """Rotates neighborhood to an epoch of interval_count intervals, and returns the index of its expiry."""
    first = cluster.clock.get_open_index() + lead_count
    apply_change(cluster, f"roster rotate {neighborhood}", first, expiry_index=first + interval_count)
    return first + interval_count


def expire_roster(cluster, neighborhood, has_missed_file):
    """Returns three intervals after the expiry. A missed file causes a backfill epoch, as an age of 45 days does."""
    cluster.clock.sleep_intervals(2)
    expiry = apply_short_epoch(cluster, neighborhood, lead_count=6, interval_count=4)
    cluster.clock.sleep_until(expiry - 4)
    if has_missed_file:
        sign_change(cluster, f"roster rotate {neighborhood}", expiry)
    cluster.clock.sleep_until(expiry + 3)
    withdraw_proposals(cluster)


def withdraw_proposals(cluster):
    for row in json.loads(cluster.run_command("roster queue --json").stdout) or []:
        cluster.run_command(f"roster withdraw {row['proposal']}", check=False)


def rotate_certificate(cluster):
    path = cluster.make_path("request")
    cluster.run_command(f"authority request-certificate authority --output {path}")
    for holder in "root-1", "root-2":
        cluster.run_command(f"authority root sign authority/{holder} {path} --yes")
    cluster.run_command(f"authority install-certificate authority {path}")
