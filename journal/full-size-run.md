# The main job at full size

Questions for separate machines: does a machine with FUSE, loop devices and a memory limit run the emulator, and how does the main job run with 50 million records
on each of 16 disks? One host cannot answer the second: the indexes alone take 260 GB.
