# `status` omitted a cut link between two other servers

Status: current.

**Found by** the independent model-run check `operator` (`status-ignores-cut-link`).

**Cause.** The status showed only whom the answering server reaches.

**Fix.** Each server lists the peers to which it has had no connection for 5 s. Two that answer and list each other are the problem `link_down`. `CAN LOSE` still ignores links.

**Test.** `TestStatusListsACutLinkBetweenOtherServers`.

**Cost.** A new JSON field, problem kind and alert.
