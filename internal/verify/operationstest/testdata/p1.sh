# shellcheck shell=bash
# Starts a cluster with six meters that read P1 telegrams: m-1 and m-2 from the serial ports
# m-1.p1 and m-2.p1, m-3 and m-4 from named pipes, and m-5 and m-6 from standard input.
fogsum authority init authority --trial
fogsum-trial keygen m-{1..6} >keys.csv
start_single_neighborhood --interval 8s --cutoff 5s --deadline 7s --from 16s
fogsum token create p1 --scopes totals,meters >api.token

start_meter() {
  GOMAXPROCS=2 fogsum meter run --state "meters/$1" --deployment deployment/deployment.yaml \
    --route routes/elm.route --listen 127.0.0.1:0 --p1 "$2" 2>&1
}
for name in m-{1..4}; do start_meter "$name" "$name.p1" >>"run/$name.log" 2>&1 & done
start_meter m-5 - <m-5.p1 >>run/m-5.log 2>&1 &
# The reader of this meter's events exits after the first. No total is published without the meter.
{ start_meter m-6 - <m-6.p1 | head -1; } >>run/m-6.log 2>&1 &
