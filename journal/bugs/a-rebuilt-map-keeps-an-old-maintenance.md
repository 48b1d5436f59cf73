# A rebuilt map brings back a maintenance that had ended

Kind: hang or crash. Status: fixed. Found by: a tester's reading of the code.

**How it showed.** In simulation, the registry was rebuilt from maps that were saved during a maintenance. That node then died, and was not given up, on 24 seeds of 24.

**Cause.** A rebuild kept the copy's maintenances, for up to seven days. The guide takes every image of a backup during one.

**Fix.** A rebuild ends them all.

**Test.** `a_rebuild_of_the_registry_brings_back_no_maintenance_that_has_ended`, which failed before the fix.

**Cost.** A maintenance that is still wanted must be started again, or its node is rebuilt after `rebuild_after`.
