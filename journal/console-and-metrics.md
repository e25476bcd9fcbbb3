# Cluster-wide views without a collector

Status: current, except that scrapes now [share one status](status-cost.md).

**Problem.** The console must plot the whole cluster from any server, alerts need each set's quorum, and neither may take a
noticeable share of the 600 µs of CPU that a request has.

| Decision | Chosen | Considered, not built |
|---|---|---|
| Plot history | Each server keeps 10 minutes of 5 s histograms, merged on request | Differences of counters in the browser: empty plots on opening. Averaged quantiles: they hide one slow server. |
| Set quorum metrics | Every scrape gathers the cluster status | Summing per-disk gauges in PromQL: a failed scrape would look like a lost disk, and the status logic would exist twice. |
| Peer queue delay | One sampled message per class and batch | A timestamp per message: one more clock read each. |
| Sessions | Signed cookie | A stored session: no login without quorum. |

Measured on a heavily loaded 32-core host, one run each:

| | |
|---|--:|
| Prometheus series, per request | 169 ns, no allocation |
| Plot history, per request | 259 ns, no allocation |
| Scrape of one of 48 x 12 servers, median | 41 ms |
| Series per server, maximum | 1,485 |

Scraping all servers costs a number of peer calls that is quadratic in the server count: 2,304 for 48. With several hundred
servers, only a few of them should export the set metrics.
