#!/usr/bin/env bash
# Usage: compare-digests.sh [COMMIT [TEST FLAGS]]
#
# Runs the same simulations in the working tree and in COMMIT, and prints the runs whose digests differ. COMMIT is by
# default the merge base with main. Digests are cached by test binary, so a commit is simulated only once.
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
commit=$(git rev-parse "${1:-$(git merge-base HEAD main)}")
flags=("${@:2}")
if [ ${#flags[@]} -eq 0 ]; then
  flags=(-test.run 'TestSeeds$|TestRadio$' -radio-seeds 1
    -case 'multihop-150|relays-50|channel-halved|cellular|lossy|return')
fi
cache_directory=${TMPDIR:-/tmp}/fogsum-digests
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$cache_directory" "$work_directory/base"

# Prints the path of the digests of the source tree $1. A failed test still has a digest.
compute_digests() {
  local binary=$work_directory/simtest path
  go -C "$1" test -c -trimpath -vet=off -o "$binary" ./internal/verify/simtest || return
  path=$cache_directory/$({ cat "$binary"; echo "${flags[*]}"; } | sha256sum | cut -c-32)
  if [ ! -s "$path" ]; then
    (cd "$1/internal/verify/simtest" && "$binary" "${flags[@]}" -digests "$work_directory/digests") |
      grep -E '^ *--- FAIL|^panic' >&2 || true
    mv "$work_directory/digests" "$path" || return
  fi
  echo "$path"
}

git archive "$commit" | tar -x -C "$work_directory/base"
actual_path=$(compute_digests .)
expected_path=$(compute_digests "$work_directory/base")
diff "$expected_path" "$actual_path"
echo "$(wc -l <"$actual_path") runs have the digests of ${commit:0:8}"
