# Keeping Control latency low beside bulk data

Status: current. Its window is superseded by [Sizing the send window](transport-flow-control.md).

## Problem

Lease refreshes share one TCP connection with 64 MB heal messages and must keep p99.9 within 25 ms,
also at 1 Gbit/s, where one such message occupies the link for 512 ms.

## Options

`go test -run '^$' -bench ControlBesideHeal -benchtime 5000x ./internal/cluster/transport`: sequential Control calls
beside two pending 64 MB Heal calls. "1 Gbit/s" is the loopback device of a network namespace with
`tc qdisc add dev lo root tbf rate 1gbit burst 256kb latency 100ms`. Variants were temporary patches. Single
runs on a shared 32-vCPU guest; with 1,000 calls or fewer, p99.9 is the maximum.

| Link | Variant | Calls | Heal MB/s | p50 ms | p99.9 ms |
|---|---|--:|--:|--:|--:|
| Loopback | **Priorities, `TCP_NOTSENT_LOWAT`, window** | 5,000 | 937 | 0.8 | 7.9 |
| Loopback | No priorities: Control waits for the current message | 100 | 968 | 65 | 93 |
| 1 Gbit/s, BBR | **All three** | 5,000 | 121 | 3.5 | 16.1 |
| 1 Gbit/s, BBR | No priorities | 20 | 122 | 517 | 583 |
| 1 Gbit/s, BBR | No window | 1,000 | 123 | 7.2 | 52 |
| 1 Gbit/s, BBR | No window, no `TCP_NOTSENT_LOWAT` | 500 | 124 | 26 | 69 |
| 1 Gbit/s, Reno | **All three** | 3,000 | 124 | 2.9 | 8.1 |
| 1 Gbit/s, Reno | No window | 300 | 123 | 15 | 48 |

`TestControlLatencyIsBoundedOnSaturatedLink` repeats this in virtual time at 1 Gbit/s. The maximum is
4.8 ms with one sender (531 ms without priorities, 35 ms without the window), 16 ms with 15 senders to one
receiver, and 17 ms with a 10 ms round trip.

## The window

A fixed window cannot serve both cases: 15 senders need about 64 KiB each, and a 10 ms path needs 1.25 MB.
The window therefore follows queueing delay, taken as the minimum of four samples so that CPU scheduling
noise does not shrink it.

The first version sampled twice per window and counted samples requested before the last adjustment. It
overshot to 27 ms on the 10 ms path. Sampling four times per window and skipping stale samples gave 17 ms.

Delay-based control can mistake a permanent queue for path length. All connections therefore use the minimum
window during the same 40 ms of every 5 s of wall-clock time. This is a precaution; its gain was not measured.

## Limits

- The minimum window puts 0.5 ms of queue per saturating sender on a 1 Gbit/s receiver, and the initial window
  twice that. About 47 simultaneous senders would reach 25 ms.
- Senders whose windows grew separately and that then burst together exceed the target until they adapt.
- Small has no window, so saturating Small traffic is bounded only by `TCP_NOTSENT_LOWAT` and TCP.
