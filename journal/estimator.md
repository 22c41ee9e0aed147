# The service time estimator

**Problem.** `shift` and the exponential mean must be within 10% of the truth, the rate must include 1% × 400 ms hiccups, and a
real change of speed must show within seconds. Precision needs a long window (the hiccup count dominates the error of the
mean) and a quick response needs a short one.

## Fit

The starting design took the exponential mean from the standard deviation of the samples below `Q75 + 8 IQR`. It was not
built, for two reasons that follow from the formulas. The error of a standard deviation is 1.4 times that of a mean, and all
of it goes into a small shift. And that cutoff is 10 exponential means: from 40 ms on, 400 ms hiccups fall below it.

Chosen: the shift from a low quantile, and the hiccup threshold by maximum likelihood, on a histogram with 0.4% bins. A fit
with its change test takes 0.3 ms for a full window (`BenchmarkEstimatorFit`, shared machine). Worst error in 20 seeds of 4,000 samples:

| Shift + exponential mean, ms | Shift from the 2% quantile | Shift from the 10th sample (chosen) | Exponential mean |
| --- | --- | --- | --- |
| 4 + 6, hiccups | 0.7% | 0.2% | 2.7% |
| 20 + 80, hiccups | 2.1% | 0.5% | 2.7% |
| 20 + 1, hiccups | 0.2% | 0.1% | 3.4% |
| 1 + 20 | **10.7%** | 2.4% | 2.5% |

## Changes

One window of 32,768 samples, cut at the change point of a G-test on 7 quantile classes. After a tenfold slowdown of a server
with 7 operations a second, the mean was followed in 1 to 2 s. One or two old samples often survived the cut and kept the shift
ten times too low, so a second rule drops old samples that lie below the new minimum. The shift is then right after 5 to 6 s.

## The failure that the unit tests missed

On the running cluster some placements were far worse than the model predicted: at a mean utilization of 0.76 the best
possible schedule needed 1.18 on half of the servers. A trace of the fitted models during the uploads showed `408 + 8 ms` for a
server of `8 + 12 ms`. With 64 channels, the operations that *end* last in a burst are its hiccups. Eight in a row are a
perfectly significant change, so the window was cut down to them, and the upload weights were up to 20 times too low.

Samples now enter the window in the order of their starts, once those that started before them have had time to end.
`TestEstimatorIsStableUnderBurstsOnManyChannels` covers it. Moves in the headline scenario fell from 34 to 100 a trial to 2.

The disk queue used to reset the estimator whenever the injection changed. That is information a real disk does not give, and
it hid the change detection from every benchmark, so it was removed.
