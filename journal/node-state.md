# What `up` means, and uploads among paused servers

Both problems were found by scripts that use only `vodstore up`, `cluster.json` and HTTP.

## A node listed as up refused an upload

A script killed a storage node of a 12-node cluster, restarted it, waited for `up` in `/v1/nodes` and uploaded. The list said `up` at once
and the upload got 503: the controller needs two failed polls to call a node down, so the list still described the old process.

| Option | Outcome |
| --- | --- |
| One failed poll marks a node down | A stall of the controller fails one poll of every node and starts repairs. Rejected. |
| The gateway probes every node for each list | 1,800 calls for each refresh of the console, and a timeout for each paused node. Not built. |
| The gateway also requires its own read connection | Chosen. It costs nothing, and a crash resets the connection at once. |

The first version left a gap, because a starting node accepted read connections and answered "busy". It now refuses their handshake until
it is ready. In the same script `up` then appeared after 0.2 and 0.4 s, and the upload succeeded. A paused node is still listed as up until
two polls have timed out.

## An impossible upload took 30 s to fail

With 5 of 16 servers paused, the upload tried each of them twice, one at a time, for 3 s each. When the healthy servers do not suffice, it
now probes all others at once for up to 6 s, and continues as soon as enough have answered.
