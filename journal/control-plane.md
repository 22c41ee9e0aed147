# Planning for a very large audience

**Problem.** A step of the planner takes over a microsecond for each video that it tracks. At a million viewers it took 3 s, and the leader 7 GB.

**Decision** (`14236b64`). Beyond 300,000 active videos, the planner tracks every popular video and a weighted sample of the others. Smaller audiences are planned as before.

No other option was recorded. [warm-standby](warm-standby.md) has the measurements at 1,800 and 5,400 nodes.
