# The simulator's version of `run.sh channel`. Its reports and shares load the channel as those of scale/single-channel.yaml do.
seed: 41
neighborhoods: [{count: 1, meters: 200}]
fog_nodes: 3
center_nodes: 1
intervals: 2
timing: {interval: 60s, cutoff: 9s, deadline: 24s}
arrivals: {burst: 0s}
radio: {loss: 0.05, bandwidth_kbps: 60, frame_overhead_bytes: 160}
faults:
  - {interval: 1, at: -2s, action: meters_dark, count: 16}
  - {interval: 1, at: 4s, action: kill, fog: [0]}
expect: {published: 2, on_time_fraction: 1}
