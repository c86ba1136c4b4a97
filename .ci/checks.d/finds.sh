# shellcheck shell=bash
# Checks the formatting and lint rules of the bug reproductions, which CI does not run.
cd scenarios/finds || exit
ruff format --no-cache --check .
ruff check --no-cache .
