# peak_refuses_a_few_starts

**Open.** **Found by** [the peak on 1,800 servers](../peak-on-machines.md#1800-servers-without-flash-passed-with-33-refusals), with a log line for each refusal.

**Symptom.** Apart from [the premiere's](premiere_lacks_budget_in_large_cluster.md), 12 of 633,166 starts were refused, and 2 in the warm-up, while the cluster had headroom.

**Cause.** There are two.

- One gateway made all 12, because its own segments were late (`IsStalling`). It declared itself unready 25 times, 4 of them during the uploads, and the other 99 together 8 times. Its VM had 3% steal time and was 44% idle, so its network is the likely cause.
  It blamed the network or the storage nodes. Gateways pass starts only to peers with more CPU time, and such a refusal is final.
- A gateway may spend a hundredth of a cold video's headroom, which was under two starts. Twice, a second start of one video reached the same gateway, and the next plan took longer than the 1 s for which a start is held.

**Fix.** None was tried. A late gateway could pass starts to peers that are not late, but their bytes would still cross it behind a balancer with affinity. Both changes would admit more, and need the overload scenarios.

**Test.** None; `scenarios/library-full-peak-memory.yaml` on many machines.
