#!/bin/bash
# Writes COMMIT.gob.gz for each release with ledger format 1: random logs, and the
# records that the release itself had after several prefixes of each.
set -euo pipefail
cd "$(dirname "$0")"
for commit in 48555e2 cd17f01; do
  source_directory=$(mktemp -d)
  git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$source_directory"
  cp generate_test.go.txt "$source_directory/internal/center/ledger/generate_test.go"
  OUTPUT=$PWD/$commit.gob.gz go test -C "$source_directory" ./internal/center/ledger -run TestGenerateHistories
  rm -r "$source_directory"
done
