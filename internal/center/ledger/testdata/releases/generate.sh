#!/bin/bash
# generate.sh [NAME:GENERATOR]... writes NAME.gob.gz for the release whose commit starts NAME: random logs, and
# the records that the release itself had after several prefixes of each. By default it writes all.
set -euo pipefail
cd "$(dirname "$0")"
(($# > 0)) || set -- 48555e2:format1 cd17f01:format1 511d4af:format2 f674837:format3 f674837-changes:changes 20d2da5b:changes \
  2c35205d:changes
for release; do
  name=${release%:*}
  source_directory=$(mktemp -d)
  git -C "$(git rev-parse --show-toplevel)" archive "${name%-*}" | tar -x -C "$source_directory"
  cp "${release#*:}_test.go.txt" "$source_directory/internal/center/ledger/generate_test.go"
  if [[ $name == 2c35205d ]]; then # Its groups hold only summaries of their rosters.
    sed -i -E 's/(c.GetGroup\(number\)|group).GetLatestRoster\(\)/c.ReadLatestRoster(number)/' \
      "$source_directory/internal/center/ledger/generate_test.go"
    cp format5_test.go.txt "$source_directory/internal/center/ledger/generate_format5_test.go"
  fi
  OUTPUT=$PWD/$name.gob.gz go test -C "$source_directory" -trimpath ./internal/center/ledger -run TestGenerateHistories
  rm -r "$source_directory"
done
