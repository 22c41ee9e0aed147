# Trick play

**Problem.** Files and titles had no I-frame playlist or trick-mode set, so fast-forward at 16 times the speed fetched 16 viewers' bytes.
