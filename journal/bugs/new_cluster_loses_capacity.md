# new_cluster_loses_capacity

Fixed on emulated disks. `test/bench/real_size.py`, which [found it](../real-disks.md#results), needs 45 GB and idle cores, and did not run again.

**Symptom.** An overloaded cluster without history reached 45 viewers a disk, and fell to 27 in its first minutes. This command reproduced that, with a fall from 37 to 22:

```sh
vodstore bench scenarios/real-size.yaml --seed 9614 --viewers-per-disk 46 --set '{byte_scale: 0.002, metadata_byte_scale: 0.002, duration: 240s, cluster: {no_injection: false}}'
```

**Cause.** A log of the planner and of the replicas' bytes showed two.

- The first views changed the ranking. The controller at once removed the room for all future additions, and the saturated disks could not build them. Without lending, the replicas fell from 82% of their budget to 45%.
- Admission lent up to 41% of its limit to those additions. It lends while the budget is not spent, and here 82% already fill the small disks. An addition's priority also omits the loss of the replica that it displaces.

**Fix.** A pass removes replicas ahead of time only if an addition is blocked, and then 2% of the budget or what that version adds. Admission lends nothing while over half of the bytes to copy need the room of existing replicas.

| Playing viewers for each disk; builds side by side | Seed 9614 | Seed 9615 |
| --- | --- | --- |
| Before | 26.4; in other runs 25.6 and 27.2 | 26.0 |
| Before, without any lending | 31.4 | |
| Only the limit on removals | 27.9 | |
| That, without any lending | 31.9 | |
| **Both** | **31.9** | **33.0** |

With both, the replicas kept at least 75% of their budget, and nobody stalled. One run still lent for about 30 s, when the remaining copies fitted the free space.
The fourth row's cores were saturated near its end, and 29 viewers stalled. Three further runs shared their cores with too much other work, and are void.

**Test.** `TestReplicasAreRemovedOnlyOnceAdditionsNeedTheirRoom` and `TestAdmissionLendsNothingToReplacements`.

**Cost.** An overloaded cluster corrects wrongly ranked replicas only in its idle time.
A cluster without replicas still lends: `new-cluster-overload.yaml` passed, and had 5.1 GB for each disk after 7 minutes, where an [earlier run](../replica-build-rate.md#measurements) on another seed had 4.7 after 8.

**What failed.** Wrong guess: that the early removals cost the viewers. They only made the budget look empty. The limit on removals alone gained little.
