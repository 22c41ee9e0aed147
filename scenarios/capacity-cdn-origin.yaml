# capacity-library.yaml behind a CDN that wholly serves the top 5% of the videos, which have 54% of the starts.
# Only the other videos' viewers count.
extends: capacity-library.yaml
viewers_per_disk: 85
catalog:
  history: {views_per_video: 7.3}
  groups:
    - videos: 3600
      zipf: 0.8
      sample: {of: 40000000, stride: 75, skip: 2000000}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
