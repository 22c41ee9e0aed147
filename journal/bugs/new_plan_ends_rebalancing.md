# new_plan_ends_rebalancing

**Found by** a model's reading of `TestRebalancingContinuesAfterAFailover`. No run of a cluster has shown it.

**Symptom.** A receiving node that has just returned stays below its share.

**Cause.** `PlanRebalancing` read a node's upload weight several times. If the first plan with that node arrived between two reads,
the node was neither a receiver (weight 0) nor an interrupted one (weight above 0), and was forgotten.

**Fix.** Each weight is read once.

**Test.** `TestReturnedReceiverIsKeptIfThePlanChangesDuringPlanning`.

**Cost.** None.
