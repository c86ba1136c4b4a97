# shellcheck shell=bash
# Checks the formatting, lint rules and types of the conformance meter.
cd conformance || exit
ruff format --no-cache --check .
ruff check --no-cache .
mypy --cache-dir /dev/null .
