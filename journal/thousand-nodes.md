# A continent on 1,000 nodes

## The question

With 1,000 nodes, and 80 ms and 1% loss between the coordinator and the areas, does the continental study meet its deadline beside 40 what-ifs,
with three areas at 40 s a call, one absent, and leaders killed in mid-run? The targets are 300 s for the cold run and 120 s for each of ten
updates after new forecasts, with the coordinator under four cores and 2 GB.

One machine of 32 cores and 128 GiB cannot answer it. Forty what-ifs need 14 workers in an area, at three each, and that makes 840 workers
beside 183 replicas. In a trial with three such areas, a worker and its solvers had 690 to 830 MiB of their own. Those served the publishing run too,
so we expect about 500 GB in all. [The last run of 1,000 nodes](many-machines.md) had twelve areas, and another method.

Memory therefore sets the number of machines: 24 with eight cores and 32 GiB for the areas, three with four cores for the coordinator, and one for the clients.
