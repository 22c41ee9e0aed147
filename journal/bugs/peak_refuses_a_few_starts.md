# peak_refuses_a_few_starts

Fixed, but not run again on many machines. **Found by** [the peak on 1,800 servers](../peak-on-machines.md#1800-servers-without-flash-passed-with-33-refusals), with a log line for each refusal.

**Symptom.** Apart from [the premiere's](premiere_lacks_budget_in_large_cluster.md), 12 of 633,166 starts were refused, and 2 in the warm-up, while the cluster had headroom.

**Cause.** There are two.

- One gateway made all 12, because its own segments were late (`IsStalling`). It declared itself unready 25 times, 4 of them during the uploads, and the other 99 together 8 times. Its VM had 3% steal time and was 44% idle, so its network is the likely cause.
  It blamed the network or the storage nodes. Gateways passed starts only to peers with more CPU time, and such a refusal was final.
- A gateway may spend a hundredth of a cold video's headroom, which was under two starts. Twice, a second start of one video reached the same gateway, and the next plan took longer than the 1 s for which a start is held.

**Fix.**

- A gateway counts as full while several of its videos are late and the plan has headroom for all offered starts. It then passes starts to peers, declines theirs, and answers nginx's with 421.
  Without that headroom its refusal stays final, or an overload's starts would seek out the gateway that is not late yet.
- The shares guard against a surge on all gateways. A held start of a cold video is now admitted if it was the only one held, and the video's whole headroom covers this gateway's starts.

**Test.** `TestLateGatewayLeavesStartsToOthersWhileTheDisksHaveHeadroom` and `TestSecondStartOfAColdVideoIsNoSurge`.

**Cost.** By calculation, a surge of about two starts for each gateway gets up to 0.27 more of them admitted on each before the next plan. Of 337 simulated overloads, the same two stalled for over 1% before and after, with the same ratios.

**Limits.** Behind a balancer that has affinity and does not repeat starts, the stream's bytes would cross the late gateway, so it still refuses. Three starts of a cold video in one second on one gateway still count as a surge.
