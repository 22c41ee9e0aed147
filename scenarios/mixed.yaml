# Clips, episodes and 2-hour films; every type of player; seeks, resumes and early exits; drift;
# uploads in the background.
version: 1
load: 0.85
cluster: {admission_reserve: 0}
preroll: 15s
warmup: 96s
fleet:
  - {servers: 48, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 400, length: 32s, zipf: 0.8, weight: 50}
    - {videos: 200, length: 10m, zipf: 0.8, weight: 45}
    - {videos: 12, length: 2h, zipf: 0.8, weight: 5}
  drift: {interval: 5s, ranks: 3}
players:
  - {weight: 40}
  - {weight: 20, buffer: 96s, separate_audio: true} # hls.js with CMCD
  - {weight: 20, buffer: 96s, separate_audio: true, no_cmcd: true} # hls.js by default
  - {weight: 20, no_cmcd: true}
behavior: {resume_probability: 0.2, leave_probability: 0.4, leave_after: 1m, seek_interval: 10m}
uploads: {interval: 5s, length: 2m}
