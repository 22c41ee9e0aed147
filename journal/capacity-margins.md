# Capacity margins

Two background tasks each took about 1% of a disk's time at the admission limit, and admission reserved at least as much again.

| Task | Change |
| --- | --- |
| The scrub | It pauses while playback saturates the disks, for at most 6 hours a day. |
| Filling the end of a cache's assignment, which changes all the time | It is postponed on saturated disks. |
