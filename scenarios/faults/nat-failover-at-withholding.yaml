# Behind a NAT, a total is one meter below the floor, and its leader is paused 7.8 s before the deadline. The
# successor must withhold it in time.
seed: 1
neighborhoods: [{count: 1, meters: 100}]
fog_nodes: 3
intervals: 1
timing: {interval: 900s, cutoff: 45s, deadline: 120s}
arrivals: {burst: 30s}
radio: {loss: 0.02, delay: 60ms, jitter: 200ms, nat_timeout: 30s}
backhaul: {round_trip: 600ms}
faults:
  - {interval: 0, at: -1s, action: meters_dark, count: 11}
  - {interval: 0, at: 112200ms, action: pause, fog: [0]}
expect: {published: 0, reasons: {dropout: 1}}
