# Counting disk time

**Problem.** The injection charged each fragment alike and merged a node's disks into one queue, and the model ignored bytes. A window
of 13 blocks would have cost as much as 13 reads, or as little as one. Neither is a hard disk.

Figures are single runs on a shared 32-vCPU VM at load averages of 60 to 90, unless stated.

## The emulated disk

A hash of the copy's key selects the disk and the position, so files written before the injection have both. `seek_ms` adds
`seek_ms * (sqrt(distance) * 15/8 - 1)`, which has mean 0 between random files. The fit then differs from the injected figures by
design: with 5 ms of seek in 7.65 + Exp(2.55) ms, the shift is about 55% lower and the exponential part 100 to 150% higher.

## Fitting a transfer rate

Hiccups of 400 ms would dominate a least-squares slope on 10 ms transfers. The estimator starts from the slope between the medians of
small and large operations, drops outliers, and then regresses. The existing histogram fit and change test run on the residuals.
After 2,000 operations the rate is within 3%; 48 operations after a change it is within 30% (60 cases in `transfer_test.go`).
A slope under 4 standard errors counts as 0, so one size gives a model without a rate and with the right mean.

Page cache hits and buffered writes are left out. A node that has served only those reports 10 µs, because an unmeasured node would
be planned as a typical one.

**Wrong guess: matching the variance is enough for the bounds.** With nine operations of 0.3 MB for each of 20 MB, the simulated p99
was 1.38 s against a "bound" of 1.19 s. Covering every term of Bennett's inequality gives 2.05 s, and is a theorem ([below](#the-rules-in-v050)).

## One operation for a cold read

A block's position depends on the header's length. Options:

| Option | Cost |
| --- | --- |
| Read the header | A second positioning for each cold file |
| Remember the length in the index | Lost at each restart, when the disks are busiest |
| Store it in the file name or a side file | A new format |
| **The reader sends it** | A few bytes in a request |

Block checksums already bind the version, fragment and index, so skipping the header checks nothing less. A manifest still takes two
operations, because no record has its length.

## Sequential operations

An operation transfers for four positioning times, which makes it 80% efficient and delays an urgent read by about 70 ms. While the
rate is unknown, mean time over mean size is an upper bound on the time for each byte; the growing sizes then reveal the rate.

| 16 disks, bytes scaled by 1/1,000, 32 clients | Time | One operation for each copy would take | Operations for each copy |
| --- | --- | --- | --- |
| 1,000 videos of 2 minutes | 68 s | 50 s | 1.4, from 30 |
| 150 videos of 10 minutes | 40 s | 31 s | 6.0, from 150 |

With playback raising the disks' utilization to 99%, eight 10-minute videos were acknowledged in 4 to 11 s.

Pulls first stayed at one source operation for each block (152 for 150 blocks): windows started only after five slow nodes had
answered, and a plain copy hears from one.

The scrub's share was 25% on idle nodes, which would have dominated `disk_read_bytes` in light tests, and too little under load for
30 days. It now takes 1%, or what the stored bytes require.

## Real disks

No real hard disk was available. The kernel's rotational flag is also set on virtual disks and arrays, so the channel count is
measured: a disk gets one channel if concurrent reads take twice as long as single ones. Only simulated disks have tested this.

On 24 VMs with disks capped at 40 operations a second, a window of 3.7 MB became 3.6 block requests, because a request holds 254
scattered pages. Requests for one 4 MiB read on that kernel:

| Buffered | `O_DIRECT` | `O_DIRECT` into huge pages |
| --- | --- | --- |
| 2.1 to 4 | 8 | 1.0 |

Slow disks therefore read directly into a pooled huge-page buffer, and copy from it. On those VMs the capacity rose from 57 to at least 84
viewers for each disk (00547fb, which has other changes too). The mean request was still only 1.74 MB. The fit is poor under such a
cap, because operations within its burst take no time.

## The rules in v0.5.0

An operation of `B` bytes holds a disk for `X = P + B/rate`, where the positioning time `P` is a shift, an exponential part with mean
`m`, and occasional hiccups. Each disk fits all of these every second, without memory hits. The rate stays unknown until operations
of different sizes have run. Verification and the scrub read as many bytes at once as take four positioning times to transfer.

The stall bounds need the moment generating function of `X`, which is that of `P` times that of the transfer
time. If the transfer time has variance `v` and exceeds its mean by at most `d`, Bennett's inequality bounds the `n`-th term of its
cumulant series by `v * d^(n-2)`. An exponential part contributes `(n-1)! * m^n`. The bounds therefore hold with `m` replaced by

```
m' = max over n >= 2 of (m^n + v * d^(n-2) / (n-1)!)^(1/n)
```

and the shift chosen to keep the mean of `X`.
