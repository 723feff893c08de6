# Continental studies from public grids

**Problem.** Nobody had timed a network of 13,000 to 30,000 buses with hundreds of ties. `import-matpower` could only merge a case's own
areas, and several large cases have one label or useless ones. It had no contingencies, one load shape and no wind.

| Question | Options | Chosen, and why |
|---|---|---|
| More areas than labels | METIS; growing regions from seeds; spectral bisection | Bisection of the largest area, along the best of twelve directions in the plane of two eigenvectors. It needs only SciPy, and keeps real borders where a case has them. `case20758_epigrids` gets 521 ties in 24 areas from its labels, and 468 from `--by network`. We built only this one. |
| Emergency ratings | `RATE_C` alone; 130% everywhere; either, raised where needed | The last. With 130% alone `case2000_goc` had priced for 229 rounds without converging, since no dispatch keeps those ratings. |
| Which to raise | From a finished schedule, as an earlier trial did; from a DC optimal power flow of each hour | The latter, which needs no run. An overload after a loss costs the dearest unit's price, and a rating that it still breaks becomes 105% of that flow. That raises 8 ratings in `case2000_goc`, 11 in `case13659_pegase` and 26 in `case20758_epigrids`. |
| The initial state | The interior-point solve on all buses; the same lazy programme | The lazy one, so that there is one. An import of `case13659_pegase` fell from 12 to 5 s. With N-1 it takes 23 s, and `case20758_epigrids` 61 s and 1.3 GB. |
| Where wind stands | At random buses; at each area's eight largest generators | The latter, since the network there can carry the output away. |

The optimal power flow has no minimum outputs and no ramps, so it does not prove that a study is feasible. One was not: `case2736sp_k` in eight areas, on an October
night, began with nearly all units of three areas off. A unit that starts has little or nothing to spare, so they could not hold their reserve. The first period's
reserve is now at most half of what the area's units can hold then, and that study agrees in 13 core-seconds.
