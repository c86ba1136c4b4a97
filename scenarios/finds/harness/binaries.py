"""Finds or builds the programs under test."""

import os
import subprocess
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
PREVIOUS_RELEASE = "f674837"


def build_binary(source_directory, name):
    path = str(REPOSITORY / "bin" / name)
    subprocess.run(["go", "build", "-o", path, "./cmd/fogsum"], cwd=source_directory, check=True)
    return path


def find_binary():
    """Returns $FOGSUM, or a build of this checkout."""
    return os.path.abspath(os.environ.get("FOGSUM") or build_binary(REPOSITORY, "fogsum"))


def find_previous_binary():
    """Returns $FOGSUM_PREVIOUS, or a build of PREVIOUS_RELEASE."""
    if path := os.environ.get("FOGSUM_PREVIOUS"):
        return os.path.abspath(path)
    with tempfile.TemporaryDirectory() as directory:
        archive = subprocess.check_output(["git", "archive", PREVIOUS_RELEASE], cwd=REPOSITORY)
        subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
        return build_binary(directory, f"fogsum-{PREVIOUS_RELEASE}")
