# shellcheck shell=bash
# Simulates three meshes on channels of 40 kbit/s, and hands the cluster to the browser script. The first
# cannot carry its reports by the deadline, the second is nearly idle, and the third loses all its meters.
cat >overloaded.yaml <<END
seed: 47
neighborhoods: [{count: 1, meters: 600}, {count: 1, meters: 20}, {count: 1, meters: 30}]
fog_nodes: 3
intervals: 20
timing: {interval: 15s, cutoff: 3s, deadline: 6s}
arrivals: {burst: 2s}
radio: {delay: 20ms, bandwidth_kbps: 40, queue: 200ms}
faults:
  - {interval: 1, at: -1s, for: 270s, action: meters_dark, neighborhoods: [2], fraction: 1}
END
fogsum sim run overloaded.yaml --output simulation >simulation.log 2>&1 &
simulation_id=$!
until grep -q 'to query the cluster' simulation.log; do kill -0 $simulation_id || exit 1; sleep 1; done
read -ra connection < <(grep -o -- '--config .*' simulation.log)
fogsum dashboard "${connection[@]}" --listen 127.0.0.1:0 >dashboard.log 2>&1 &
until grep -q http dashboard.log; do sleep 0.2; done
trap 'kill $simulation_id; wait $simulation_id || true' EXIT
CLUSTER_URL=$(grep -o 'http://[^ ]*' dashboard.log) node "$BROWSER_SCRIPT"
fogsum mesh list "${connection[@]:0:2}"
