#!/bin/bash
# Writes COMMIT.gob.gz for each release: random logs, and the
# records that the release itself had after several prefixes of each.
set -euo pipefail
cd "$(dirname "$0")"
for release in 48555e2:format1 cd17f01:format1 511d4af:format2 f674837:format3; do
  commit=${release%:*}
  source_directory=$(mktemp -d)
  git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$source_directory"
  cp "${release#*:}_test.go.txt" "$source_directory/internal/center/ledger/generate_test.go"
  OUTPUT=$PWD/$commit.gob.gz go test -C "$source_directory" ./internal/center/ledger -run TestGenerateHistories
  rm -r "$source_directory"
done
