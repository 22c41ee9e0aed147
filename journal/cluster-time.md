# Deadlines that survive a wrong clock

## Problem

Gateways write deadlines into the catalog (an upload's timeout, a replaced version's expiry, a retirement's grace period), and
the controller compares them. In v0.5.0 each used its own wall clock. A controller 60 s ahead aborted every upload while
health was `ok`, and one 25 h ahead deleted all retained versions. A gateway that is behind has the same effects on its own writes.

## Options

| Option | Why not |
| --- | --- |
| The controller stops expiring while its clock disagrees with the nodes' | It does not help when the gateway's clock is the wrong one: the stored deadline is already in the past. |
| The controller times each entry from when it first saw it, on its monotonic clock | Its memory grows with the retained versions, each election restarts 24 h of retention, and records would need a duration, which is a format change. |
| etcd leases | Every election of a shard extends them, a backup lacks them, and an expiry must write a retirement, which a lease cannot. |
| Take the time from the controller | Uploads must work without one, and it may be the wrong one. |
| **Each gateway and controller uses the median of several nodes' clocks** | Chosen. Stored formats stay as they are, and the node with the wrong clock keeps working. |

## Details

- The source is the `Date` header of `/healthz`. A new procedure would give microseconds, but v0.5.0 nodes would not answer it, so the first
  upgraded gateway could not write. The shortest deadline is 5 s, so a second is enough.
- A reading bounds the offset to an interval, and we take the end that is nearest to 0. A right clock is then never adjusted, and a wrong one
  is corrected to within a second plus the round trip. Taking the midpoint would add up to 0.5 s of jitter to every healthy node.
- The first draft sampled nodes. Twelve storage processes on one machine then outvote two other machines, so it samples hosts.
- Between two synchronizations, 10 s apart, the time follows the monotonic clock, so a step of the wall clock has no effect at all.
- The leader reads every node's clock every 10 s for the report, which adds one request to each ten polls.

## Limits

Maintenance windows and premieres still use each node's own clock, and so does a proxy that checks tokens itself. A wrong clock shifts
them, but deletes nothing. A gateway of v0.5.0 with a wrong clock is reported, but still writes wrong deadlines.
