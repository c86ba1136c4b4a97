# shellcheck shell=bash
# The stages of the tests, for .ci/run and .ci/test. Each passes its arguments to `go test`.
# journal/test-stages.md has the reasons for their order.

simulation_pattern='/(simtest|privacytest|authority|memnode|fogsum/meter|models/.*)$'
cluster_pattern='/(scenarios|operationstest)$'

# On 2 cores, a package can need much more than the default 10 minutes.
run_go_test() { go test -timeout 3h "$@"; }

# run_at_low_priority COMMAND... leaves the CPU to the clusters of test_scenarios_for_races whenever they need it.
run_at_low_priority() {
  (
    renice --priority 19 --pid "$BASHPID" >/dev/null
    "$@"
  )
}

test_units() {
  local packages
  mapfile -t packages < <(go list ./... | grep -Ev -e "$simulation_pattern" -e "$cluster_pattern")
  run_go_test "${packages[@]}" "$@"
}

# Its clusters have intervals of a few seconds, so no CPU-bound stage may run beside it.
test_operations() {
  sync # Writing back the files of the previous stage would delay the nodes' fsyncs.
  run_go_test ./internal/verify/operationstest "$@"
}

test_simulations() {
  local packages
  mapfile -t packages < <(go list ./... | grep -E "$simulation_pattern")
  run_at_low_priority run_go_test "${packages[@]}" "$@"
}

# A Raft leader resigns after a write of 5 s, which the race detector reaches beside a CPU-bound stage.
test_consensus_for_races() { run_go_test -race -short ./internal/center/consensus "$@"; }

# Selects the other packages whose code starts a goroutine or has a mutex.
test_races() {
  local packages
  mapfile -t packages < <(
    grep -rlE --include='*.go' --exclude='*_test.go' '^\s*go [a-zA-Z_.]+ ?\(|\.Go\(|sync\.(RW)?Mutex' \
      ./client ./cmd ./internal ./meter | xargs dirname | sort -u | grep -vx ./internal/center/consensus
  )
  run_go_test -race -short "${packages[@]}" "$@"
}

# Its clusters run at production timing, so it takes 17 minutes. They allow a failover 3 s, so nothing runs beside it.
test_scenarios() { run_go_test ./scenarios -all-schemes "$@"; }

# Builds the nodes and the simulator with the race detector, which ends a process at its first race.
test_scenarios_for_races() {
  GOFLAGS="${GOFLAGS:-} -race" GORACE=halt_on_error=1 \
    run_go_test ./scenarios -run 'TestFaults/^(all-replicas-at-once|center-disks|key-setup|roster-changes)$/elgamal' "$@"
}

run_timed() {
  local start=$SECONDS status=0
  echo "== $*"
  "$@" || status=$?
  echo "== $* took $((SECONDS - start)) s"
  return "$status"
}

failed_steps=()
declare -A background_steps=()

# run_step COMMAND... records a failure and continues, so that one run shows them all.
run_step() { run_timed "$@" || failed_steps+=("$*"); }

# start_step COMMAND... is run_step in the background, if the machine has cores to spare. Its output appears at its end.
start_step() {
  if (($(nproc) < 16)); then
    run_step "$@"
    return
  fi
  (
    status=0
    output=$(run_timed "$@" 2>&1) || status=$?
    echo "$output"
    exit "$status"
  ) &
  background_steps[$!]=$*
}

# finish_steps waits for the background steps, and fails if any step has failed.
finish_steps() {
  local pid
  for pid in "${!background_steps[@]}"; do
    wait "$pid" || failed_steps+=("${background_steps[$pid]}")
  done
  if ((${#failed_steps[@]} > 0)); then
    printf 'failed: %s\n' "${failed_steps[@]}" >&2
    return 1
  fi
}

# run_test_stages FLAG... may return before the background stages have ended. Call finish_steps after it.
run_test_stages() {
  run_step test_scenarios "$@"
  start_step test_scenarios_for_races "$@"
  run_step test_units "$@"
  run_step test_operations "$@"
  run_step test_consensus_for_races "$@"
  start_step test_races "$@"
  run_step test_simulations "$@"
}
