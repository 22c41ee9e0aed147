# One member is overloaded by 120 million records

**Open.** **Found by** [one run](../control-plane.md#120-million-records) of `test/scale/controlplane`.

**Symptom.** A new leader's scan did not end within 170 s, lookups had a p99 of up to 4.9 s, and 10 failed.

**Cause.** One member had all 48 shards, and ran at its memory limit on up to 18.5 cores. Spreading the shards over members may suffice, but no run has done that.

**Test.** This command fails if the scan takes over 170 s, or the budgets get older than 2 s. It has the sizes of that run, which limited the simulation to 18 GiB, and needs 32 idle cores and at least 128 GB. It has not been run in this form, and no fix was tried.

```sh
GOMEMLIMIT=56GiB go run ./test/scale/controlplane --executable ./vodstore --videos 120000000 --shards 48 --storage-nodes 5400 --gateways 300 \
  --viewers 1000000 --phases start,steady,kill-leader --phase-timeout 170s --max-plan-age 2s
```
