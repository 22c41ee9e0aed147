# Every node restarts, one every 12 s. Nobody may be refused. A storage node loses its windows, and reading them again
# takes 1.5 s of the whole fleet, so a much faster pace would overload the disks.
extends: outage-site.yaml
duration: 305s
faults:
  - {at: 5s, duration: 288s, action: restart, target: all}
