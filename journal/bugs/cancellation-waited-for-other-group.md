# Canceling an addition waited for another group

Status: current.

**Found by** the independent model-run check `maintenance`: `cluster remove` took 30 s while another added group was partly started.

**Cause.** The plan and the change each waited 15 s for starting servers to become active. Only a removal that moves data, or leaves no active set, depends on them.

**Fix.** Other removals do not wait.

**Test.** `TestAdditionIsCanceledAtOnceBesideAPartlyStartedGroup`.

**Cost.** None.

The independent model-run check `inventories` showed that the first fix still waited while any other group retired (`cancellation-waits-during-retirement`).
It now looks only at the removed servers (`TestAdditionIsCanceledAtOnceDuringARetirement`).
