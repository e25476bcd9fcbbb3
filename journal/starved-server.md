# A server that is slow but alive

Status: current. It extends [moving keys away from overloaded servers](overloaded-holders.md).

In the [full-size run](full-size-run.md), one machine lost over half of its cores, and a cached GET had a p99 of 90 ms. Such a server now gives up its clients and its shard reads as well as its keys, on hard disks too.
