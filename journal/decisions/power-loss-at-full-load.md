# Power losses at the full load

**Question for one machine with 32 cores:** do the promises hold at 70,000 transfers/s from 1,800 banks when replicas lose power and unsynced writes? Eight cores cannot carry that load.
