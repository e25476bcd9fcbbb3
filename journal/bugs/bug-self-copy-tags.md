# A restricted self-copy erased concurrent tags

Status: current.

The independent model-run check `connectors` replaced an object's metadata with a key that had no tag permissions, while another client tagged it.
In up to half of the trials the acknowledged tags were lost. The handler saw no tags in a separate read, and then asked for an empty tag set, which
the compare-and-swap loop applied to any later version.

The copy now carries the denial, and returns it if the version that it copies has tags (`TestSelfCopyWithoutTagPermissionsKeepsConcurrentTags`). That also saves a read.
