# stale_plan_breaks_zone_tolerance

**Found by** a model-run check of the core.

**Symptom.** Without a controller, uploads put 6 fragments in each of two zones although the third had returned.

**Cause.** The last plan gave its nodes no weight, for good.

**Fix.** If a choice would break the zone rule and the plan is over 3 s old, the gateway probes the nodes that only the plan excludes, and uses those that answer. Ignoring the plan would have made uploads try each node of a silent zone.

**Test.** `TestZoneThatAStalePlanOmitsIsUsedIfItAnswers`.

**Cost.** Up to 1 s for such an upload while those nodes are silent and the gateway does not suspect them.
