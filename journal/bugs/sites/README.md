# Bugs: feeder and name changes

| Entry | Bug |
| --- | --- |
| [postponed-rewiring-dropped](postponed-rewiring-dropped.md) | A postponed feeder change was dropped |
| [repeated-return-dropped](repeated-return-dropped.md) | A repeated return to the present feeder was dropped |
| [withdrawn-return-undoes-change](withdrawn-return-undoes-change.md) | The withdrawn return of a temporary feeder undid a later change |
| [withdrawn-rewiring-returns](withdrawn-rewiring-returns.md) | A withdrawn change of a feeder or name undid a later one |
| [unchanged-field-refused-before-finalize](unchanged-field-refused-before-finalize.md) | At cluster version 4, `neighborhood update` failed if a flag kept the present value |
