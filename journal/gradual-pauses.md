# Viewers who pause gradually

**Problem.** Departures at up to twice the usual rate counted as exits. When 60% of the viewers paused within 2 minutes, new starts took their capacity, and all stalled when they resumed.

All figures are simulated, at the admission limit of 13 slow disks with one server paused, on seeds 1 to 3.

| Stall ratio | 60% pause within 120 s, for 150 s | All do |
| --- | --- | --- |
| Before | 5.6, 8.9, 7.3% | 6.0, 10.2, 9.7% |
| A cumulative sum of the departures above a baseline | 2.8, 0.25, 0.02% | 1.1, 0.6, 2.6% |
| Its count times 1.3 | 0, 0, 0 | 0, 0, 0 |
| **With a gross baseline of the settled streams** | 0, 0, 0 | 0, 0, 0.26% |

**Design.** Only settled streams count: those over a minute old and before the last twelfth of their videos. The exits after a surge of starts and during the credits therefore reserve nothing.
The factor 1.3 stands for the pauses of the other streams; a trace showed 131 counted of about 175. Detected pauses join those of a burst, and expire with them after 5 minutes.

**What failed.** The first baseline was the net departures over all streams. During a ramp that is near 0, so the ordinary exits that followed seemed to be pauses:
`outage-site.yaml` refused 92 to 208 starts in 15 minutes, without a fault. The final rule changes no figure of that scenario, with or without three times the arrivals.

**Cost.** A lasting rise of the settled streams' exits to over about twice their rate keeps capacity free until the baseline has followed, and for 5 minutes after that.
A slower wave stays undetected. One of 45% within 220 s stalled for at most 0.05%.
