# Behind a NAT, a total is one meter below the floor, and its leader is paused 7.8 s before the deadline. The
# successor must withhold it in time. Five times as fast as real time.
seed: 1
neighborhoods: [{count: 1, meters: 100}]
fog_nodes: 3
intervals: 1
timing: {interval: 3m, cutoff: 9s, deadline: 24s}
arrivals: {burst: 6s}
radio: {loss: 0.02, delay: 12ms, jitter: 40ms, nat_timeout: 6s}
backhaul: {round_trip: 120ms}
faults:
  - {interval: 0, at: -200ms, action: meters_dark, count: 11}
  - {interval: 0, at: 22440ms, action: pause, fog: [0]}
expect: {published: 0, reasons: {dropout: 1}}
