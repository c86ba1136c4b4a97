# Bugs: tests and the simulator

| Entry | Bug |
| --- | --- |
| [builds-delay-real-time-tests](builds-delay-real-time-tests.md) | Builds ran beside the tests with real-time deadlines |
| [checkers-miss-omitted-meters](checkers-miss-omitted-meters.md) | The checkers accepted totals that kept omitting healthy meters |
| [outage-test-ends-before-meter-event](outage-test-ends-before-meter-event.md) | The outage test resumed the fog nodes before a meter had noticed |
| [race-detector-crashes-in-a-bubble](race-detector-crashes-in-a-bubble.md) | The race detector crashed in the tests of snapshot lanes |
| [remaining-seeds](remaining-seeds.md) | 40 of 100,000 random seeds still fail |
| [simulated-confirmation-ends-early](simulated-confirmation-ends-early.md) | Simulated meters had a confirmed roster for one interval too few |
| [simulated-meters-lose-confirmation](simulated-meters-lose-confirmation.md) | Simulated meters had no confirmed roster at their first close |
| [simulator-stall-causes-collisions](simulator-stall-causes-collisions.md) | A stall of the simulator made its meters send at once |
| [starved-nodes-look-like-a-regression](starved-nodes-look-like-a-regression.md) | Starved nodes looked like a stuck total after a roster change |
| [tests-race-on-busy-cores](tests-race-on-busy-cores.md) | Tests of the center and the operator's tools failed on busy cores |
| [trial-readings-end-early](trial-readings-end-early.md) | A trial meter that started long after its `keygen` had no current readings |
