# `vodstore plan` seemed 23% too high for clips

**Found by** a model-run review. The prediction for `capacity-clips.yaml` is 184 viewers for each disk, and 150 had been measured. The manual printed 163, which needs that trial's smaller share of replicas.

**Cause.** The measurement, mostly. The trial's scaled files are so small that the file system's overhead left replicas 45.7% of the stored bytes. Real files leave the 55% that `plan` assumes. Clips are bound by the operations for their objects without a replica, so that share matters.

**Check.** One trial ran without the loop devices, and with that budget:

```sh
vodstore bench scenarios/capacity-clips.yaml --seed 9414 --set '{viewers_per_disk: 172, cluster: {fill: 0, extra_copy_fraction: 0.55}}'
```

It passed at `7c11a4f9` with 170.9 viewers for each disk, no refusal or stall, and a p99 start of 0.96 s. Replicas took 52.6%, the disks were 88% busy, and a played segment took 0.79 operations, where the earlier trial had 1.03.
The prediction is 8% above that lower bound. The trial had 5 saturated cores, so the generator's p99 lag was 62 ms, over the 20 ms that the capacity figures require. No higher load was tried.

**Fix.** The product is unchanged. The manual prints the true prediction and both measurements.

**What failed.** Crediting clips with their measured gain from seek order, 10% instead of 25%, lowers the prediction only to 180.

**Test.** `TestSizingIsNearTheCapacitiesOfTheDefaultSettings` compares the scenario's own settings with 171.
