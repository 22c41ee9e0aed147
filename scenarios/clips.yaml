# Short clips, early exits, and bursts of starts.
extends: browsing.yaml
catalog:
  groups:
    - {videos: 400, length: 32s, zipf: 0.8}
    - {videos: 400, length: 2m, zipf: 0.8}
players: [{}, {buffer: 60s, no_cmcd: true}]
behavior: {resume_probability: 0, leave_probability: 0.5, leave_after: 15s, seek_interval: 3m}
load_changes: [{at: 30s, factor: 1.6}, {at: 40s, factor: 1}, {at: 130s, factor: 1.6}, {at: 140s, factor: 1}]
premieres: []
faults: []
