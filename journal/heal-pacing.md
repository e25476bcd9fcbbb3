# Pacing background work

Status: superseded by [Pacing a rebuild by rate](heal-rebuild-rate.md).

## Problem

A rebuild should run at full speed on an idle cluster, keep client p99 within 1.25 times its usual value under load, and
never stop. The usual value changes with the load, and a rebuild lasts many hours.

## Choice

Workers pause after each batch, for a duty cycle between a floor and a ceiling. An integral controller moves the duty cycle
until 1% of the requests exceed 1.16 times a baseline p99. Counting exceedances needs far fewer samples than estimating a
p99 in each 100 ms window. The baseline is measured again for 1 s in every 20 s, at the floor.

The first version aged the baseline only while measuring it. In the simulated test (latency linear in recent duty) p99 was
1.31 times the baseline, and 1.47 times three minutes after the load had fallen. Ageing by elapsed time, skipping the first
window of a measurement and a tolerance of 1.12 instead of 1.15 together gave 1.14-1.16; they were not measured separately.

## Measurements

16 servers x 4 disks on tmpfs, 1-64 KiB objects, 50,000 to 100,000 on the replaced disk, from `disk replace` to phase
`idle`. Other jobs shared the 32 cores throughout (load average 40 to 300), and moved p99 by a factor of three between
seconds without any rebuild. Every row needs repeating on a quiet host.

| Client load | Copy of log pages | Objects/s | p99 before, during (ms) |
|---|---|---|---|
| None | One at a time | 11,000-19,600 | |
| None, consecutive runs | One; four; eight overlapped | 11,900-14,700; 18,200-18,600; 18,700-19,400 | |
| None, later runs | Four overlapped | 12,900-20,700 | |
| 9,000/s, half of that host's peak | One at a time | 1,400 | 72, 324 |
| 9,000/s, three runs | Four overlapped | 4,000-5,300; 2,700; 2,500 | 549, 360; 221, 324; 62, 393 |
| Saturated, 17,700/s | One at a time | 1,900 | 199, 178 |

One more run at 9,000/s fixed the duty cycle. The median of the per-second p99 was about 100 ms without a rebuild, 112 ms at
0.1 (900 objects/s), and 155 ms at 1 (7,000 objects/s). So 5,000 objects/s within 1.25 times is not shown.

## Limits

- A batch lasts hundreds of milliseconds, much longer than a request. Even at the floor, more than 1% of the requests
  overlap one, so a baseline taken at the floor already includes part of the rebuild's effect. On modelled hard disks p99
  settles at 1.2 to 4 times its value without a rebuild (`heal-hard-disks.md`). A baseline taken with all work stopped would
  hold the duty cycle at the floor there, and still not restore p99. Limiting the intensity of a batch worked better: one
  healing read at a time on each disk.
- The floor is a share of time, not a rate. The saturated run exceeded 1,000 objects/s because the rebuild did not raise
  p99, so the duty cycle rose to 1.

Rebuilds are now paced by rate; see `heal-rebuild-rate.md`.
