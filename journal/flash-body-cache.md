# Flash: the body cache, and 150 million records

Status: current.

With flash, the hard disks make no commits and no index lookups. In the fault at three times the peak, they would still seek for every small body that is not in memory.

The question for separate machines is what breaks with 150 million records on each of 16 disks with flash, and how the main job then runs at one, two and three times the peak.
One host cannot answer it, because the indexes take 330 GB.
