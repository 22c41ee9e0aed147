# library-climb.yaml with clips of one minute, which half of the viewers leave early. Starts are five
# times as frequent, so it takes five times the videos to keep them cold.
extends: library-climb.yaml
viewers_per_disk: 70
ramp: 60s
warmup: 75s
catalog:
  groups:
    - {videos: 18000, zipf: 0.8, length: 1m, sample: {of: 40000000, stride: 75, head: 1000}}
behavior: {resume_probability: 0, leave_probability: 0.5, leave_after: 15s}
