# What 48 machines wait for

Status: current.

## Question

On 48 machines a read takes 14 ms where two round trips take 5, and the closed loop saturates with 40% of the cores idle. Which waits make up the difference,
which of them can a server remove, and which role of a starved machine sets the tail? One host cannot answer that: its round trips take microseconds,
each of its servers has 15 peers instead of 47, and all of them share the same cores.
