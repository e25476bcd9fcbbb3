# The cost of a status

Status: current. It replaces the choice for the set metrics in [Cluster-wide views without a collector](console-and-metrics.md).

## Problem

Scraping all 48 servers at once beside a paused one took the p99 to 3 to 7 s. Three factors multiplied:

1. Each scrape gathered the status of the whole cluster.
2. Each status made each disk copy its list of up to 32,768 missed writes, and walk it once per peer, under the mutex that every write takes.
3. For the paused peer, the disk then looked up as many as 8,192 of those keys in its own index, and sent them to a server that could not answer.

That is 48 x 12 x 8,192, or 4.7 million lookups on each server of the paused one's group.

## Options

| Option | Result |
|---|---|
| Only facts: a peer is complete once its cursor has passed this disk's head | Not built. A cursor passes a write up to 2 s later, or 5 s if its holder has died, and `status` should take under a second |
| Cache the answer of `status` | Not built. `can-stop` could miss a write that was acknowledged before it was asked |
| Only the first server exports the cluster's metrics | Not built. A dashboard of one server, or a failed scrape of that one, would lose them |
| Bound the query, combine exact requests, and share one status among scrapes | Chosen |

- **A peer with over 256 unconfirmed writes is lagging, and is not asked.** The count stops there, so a backlog costs nothing. A disk with more than 256 writes in flight waits up to 400 ms
  for their marks instead. A peer that has confirmed a write is not asked about it again, and one disk's queries are 200 ms apart.
- **Exact requests are combined, as the reads of a hot key are.** A request never takes the result of an evaluation that was already running. All that arrive meanwhile share the next one.
  This applies at the server that gathers, and again at each server that answers.
- **A scrape asks one server, selected by rendezvous hash, for an overview.** That server gathers a status at most every 2 s, or at once if a server has left or returned.
  The console shares the same status. The counters of a server's own disks are still read at the scrape.
  The alerts take the best view of any server, so one server with cut links must not speak for all: if the overview misses a server that the scraped one reaches, it asks a second.

What still grows with the server count is the size of an answer: one line per set in each scrape, and every disk in a status.
The console's traffic plot still asks every server for each open page.

## Results

`scripts/local-cluster.sh scrape` with 16 servers of 12 disks on tmpfs, on 16 cores of an otherwise idle machine: `pipeline` at 13,333/s with 20,000 keys, one server paused throughout.
The second window of 15 s contains one scrape of all others, 20 s into the pause. The two commits alternated.

| Worst p99, ms | Without a scrape | With it | Ratio |
|---|--:|--:|--:|
| 8726206 | 86; 43; 43 | 10,093; 7,340; 7,209 | 117; 171; 168 |
| fe92b3fb | 58; 40; 26 | 56; 61; 31 | 0.97; 1.52; 1.18 |

The aim was 1.1, and the median misses it. These runs cannot resolve that: the cores were about 80% busy, and the p99 without a scrape varied by a factor of two. The changes were measured only together.

`TestScrapesOfAllServersCostOneStatus` counts instead. With 16 servers and a backlog of 600 writes, two scrapes of each server cost no lookup, 22 KB of messages at the server that gathers, and under 4 KB at each other.
