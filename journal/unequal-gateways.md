# Gateways of unequal speed

**Problem.** [Three runs on many machines](where-the-time-goes.md) failed because every gateway got an equal share of the work, and the slowest refused starts that others could take.

`scenarios/unequal-gateways.yaml` shows that on one machine. Two gateways have a CPU each, two share one, and each request reaches any of them. 4,200 viewers need 1.8 of the 3 CPUs.
Before the change, 213 starts were refused and 39% were late. Afterwards none was refused, and the p99 start was 0.43 and 0.53 s in two runs.
