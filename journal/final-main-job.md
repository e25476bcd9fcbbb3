# The main job: the final measurement

Status: current. **No physical disk was measured.**

## Questions for separate machines

1. Do the figures at [full size](full-size-run.md) hold in three separate runs, when 8726206 alternates with them on the same machines? So far each commit has one run, on machines of its own. What does a versioned bucket cost there?
2. How does the same commit compare with 8726206 on [48 machines](waits-on-48-machines.md), in the fault, at three times the peak load and at saturation?

One host cannot answer them: it cannot hold the 16 indexes, and has neither the round trips nor the 47 peers.

A third question arose from the second: in the closed loop, about half of the servers had no clients, and the rate was below that of 8726206 in two pairs of three. Does it return if the generators ignore `X-Skerry-Overloaded`?
