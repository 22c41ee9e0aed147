# How a 60-second trial measures a steady state

**Problem.** Capacity is found by many trials, so a trial must take about a minute. But videos last 10 minutes to 2 hours,
the catalog must be uploaded through injected service times, and a 30 s buffer hides an overload for minutes.

## The initial population

- Rejected: start empty and wait. That takes a video's length.
- Rejected: start everyone at once. Each new viewer fetches 7 to 24 segments back to back, so that measures a flash crowd.
- Chosen: draw the population of the steady state. Sessions are weighted by length, the position is uniform, and the buffer
  is what an instant server would have delivered. `TestDemandIsStationaryFromTheFirstSecond` checks that the demand of every
  20 s period, the first included, is within 3% of the nominal load.

These residents open real streams, through admission, during the preroll. Those without CMCD also fetch their buffers then,
because the gateway infers a buffer from deliveries and would otherwise treat each of their requests as urgent. Their starts
are not measured. The number of residents is fixed at its mean, and arrivals are Poisson.

The first version warmed up for 15 s, which was wrong. Admission counts a segment while it plays, and a resident's first real
segment plays 26 s after it is fetched, so admission saw too little load for the first 11 s of the measurement. The warm-up is
now as long as the longest buffer.

Load is segment demand, not viewers: a viewer who seeks or leaves discards a buffer that the servers did read. The arrival
rate is calibrated on 50,000 drawn sessions.

## Catalog set-up

480 videos of 150 segments are 864,000 fragment writes. The 48-server fleet does 3,150 operations a second: 274 s.

- Rejected: upload without injection. The optimizer would place videos without knowing the speeds.
- Rejected: divide the service times. The estimator keeps 32,000 samples, 8 minutes of traffic, so it would be wrong throughout.
- Chosen: real service times, 64 times the channels. The estimator sees the real distribution and the placement the real
  ratios, and the channel count is configuration that may change. Calibration uploads come first, and the catalog's order is
  shuffled so that it says nothing about popularity.

Uploading 192 videos at once was a mistake on a machine with few cores. The fastest servers hold the most fragments, missed their
heartbeats, and were replaced: 1,840 and 2,230 times for 3,000 copies. On a fleet with 8 fast servers, they ended up with 70% of their
share, and a load of 0.9 failed. A local cluster now gets 20 uploads at a time.

So the estimator starts a trial with a history, as in production. A trial does not measure a cold estimator.

## Overload that buffers hide

With deadline queues, a load 10% above capacity still starts viewers quickly, while the others lose 0.1 s of buffer a second
and stall after 4 minutes. The limits on startup and stalls alone would pass it in a 45 s run. Two stricter checks were added:
viewers who end the run with a drained buffer count as stalled, and the mean buffer deficit may grow by at most 0.02 s a
second. The quoted efficiency is delivered segments, never the offered load, so an undetected overload cannot raise it above
what the servers did.

## Smaller decisions

- Viewers never abandon, so that no stalled time disappears from the record. A refused start stays late when a retry succeeds.
- Synthetic videos have one rendition. Separate audio is two requests for one segment, which costs the gateway what two slices
  of one stored object cost.
- The premiere scenarios use slow servers and 8 gateways. A gateway shares a read among concurrent requests, so a crowd spread
  over S segments and G gateways causes at most S x G reads per read latency. With the usual fleet and 4 gateways that
  ceiling would be about what 12 servers can serve, and the scenario would not test placement.
- The generator uses `net/http` and one goroutine a viewer. 20,000 paced viewers with 8 KiB segments took 0.93 core and 1.5 GiB
  on a shared machine, four times the 5,000 a core that was needed, so no cheaper client was built.
- Histograms have buckets 1% apart and report the upper end, so rounding never passes a late start.
