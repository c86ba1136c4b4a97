# Where the time goes at full size

## The question for many machines

One machine holds about 400,000 simulated meters on multi-hop meshes in real time, and `centerbench` drives the center
with stand-ins for fog nodes. Neither can say this: with 10 million meters, 5,000 real fog nodes and a center on three sites,
is a total's time still set by the radio, or does the center, which every total needs twice just after the cutoff, make the long tail?
And does the loss of a site, with 5% of the fog nodes, change that? We first run a quarter of that size, to find what breaks cheaply.
