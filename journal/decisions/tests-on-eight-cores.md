# The checks on eight cores

**Problem.** The tests were written on 32 cores, where `.ci/run` took 23 to 27 minutes. It must now end within 90 minutes on 8 cores and 32 GiB.

**Measurement.** Every test passed unchanged, also beside other builds and clusters, at load averages above 100. The process tests already limit themselves to one cluster per six cores, rounded up.
The builds take 15 minutes. The simulator's binaries need about 5,000 s of CPU time, and 11 GB at most.

| Option | Result |
|---|---|
| `opt-level = 2` for the workspace | Rejected. On 32 cores, over three alternating runs of a third of the tests each, the simulator and recovery tests took 4,840 instead of 5,340 s of CPU time, but the build 4,200 instead of 3,280 s |
| Running the simulator beside the process tests | Not tried as such. Builds beside them nearly halved their speed |
| **No change** | Chosen. A clean clone took 59 minutes: 19 for builds that shared the machine, without that of release 0.4; 20 for the process tests; 14 for the others; 6 for the checks with outside tools |
