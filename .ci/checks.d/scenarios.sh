# shellcheck shell=bash
# With under 8 cores, `go test ./...` runs the fault scenarios with the default scheme only.
if (($(nproc) < 8)); then
  go test -timeout 30m ./scenarios -run 'TestFaults/.*/paillier' -all-schemes
fi
shellcheck --external-sources scenarios/*/*.sh
