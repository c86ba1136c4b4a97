# shellcheck shell=bash
# The independent readers of the exports, and the dashboard's browser and checkers.
install_debian_packages chromium libxml2-utils python3-pandas
if ! command -v npm >/dev/null; then install_debian_packages npm; fi
npm ci --prefix internal/center/api/dashboard --no-audit --no-fund

# The tests start their own servers.
if ! compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null; then install_debian_packages postgresql; fi

export PATH="$PATH:$CI_TOOLS/duckdb/bin"
if ! command -v duckdb >/dev/null; then
  micromamba create --yes --quiet --prefix "$CI_TOOLS/duckdb" --channel conda-forge duckdb-cli ||
    echo "the export tests need the DuckDB CLI: put duckdb or micromamba on PATH" >&2
fi

# The ESPI schema (espi.xsd, atom.xsd and xml.xsd) is not part of this repository.
if [[ -z ${FOGSUM_ESPI_SCHEMA_DIRECTORY:-} && -d ../shared/data/espi ]]; then
  FOGSUM_ESPI_SCHEMA_DIRECTORY=$(realpath ../shared/data/espi)
  export FOGSUM_ESPI_SCHEMA_DIRECTORY
fi
