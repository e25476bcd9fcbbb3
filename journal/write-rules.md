# The rules of a write as arguments

Status: current.

**Problem.** The limit on late writes, the check of the bucket's generation and a completion's receipt travelled as a value of a `context.Context`. Each write looked that value up by key name.
On a mismatch it silently had no limit, and a reader could not see at a call whether it had one. Versions, object lock and temporary credentials each add such a rule.
The holder's evaluation of a write also read the clock and drew tokens, so it could be tested only through a cluster.

| Option | Result |
|---|---|
| Fields of `record.Write` | That type is also the message to the holder. The rules must outlive one attempt, because a compare-and-swap loop shares their observations |
| A parameter of every function down to the client | Internal writes, which are most callers, would pass nil |
| **An object whose `Write` method applies the rules** | Chosen: `client.ClientWrite`. It panics for another key's name |

A write of an object or part without it must be a compare-and-swap, which `reference.Writer` asserts. Only tests violated that.

The evidence for a request's send time stays in the context, like its deadline. It belongs to the request and not to a key, and all writes of the request share it.

`record.Apply` is the pure function from a state and a change to the next state. The request list stays in the holder, because it depends on the batch.
`Apply` returns no rows yet: [the model of versions](model-of-versions.md) shows that they follow from the base of a commit, and not from one write.

No speed was expected from this change, and none was measured.
