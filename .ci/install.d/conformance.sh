# shellcheck shell=bash
# The interpreter, linter and type checker of the conformance meter.
if ! command -v python3 >/dev/null; then install_debian_packages python3; fi
export PATH="$PATH:$CI_TOOLS/python/bin"
if ! { command -v ruff && command -v mypy; } >/dev/null; then
  micromamba create --yes --quiet --prefix "$CI_TOOLS/python" --channel conda-forge ruff mypy ||
    echo "the conformance checks need ruff and mypy: put them or micromamba on PATH" >&2
fi
