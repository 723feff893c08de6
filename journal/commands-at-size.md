# The commands at continental size

No command should take longer than the run. A study of 60 areas, 192 quarter-hours and 100 buses is 21 MB, and its result 124 MB.
Under Python's profiler, on a busy core, `validate` took 39 s and `check` 27 s. These are single runs.

| Cause | Change | Gain |
|---|---|---|
| Reading makes millions of small objects, and the collector searched them for cycles again and again. The profile blamed whichever function was allocating. Each of four scenarios also read every unit again. | Commands collect after 200,000 allocations instead of 700. A scenario takes the units that it does not patch from the study's own reading. | `validate` 39 to 16 s. The two were not timed apart. |
| `run --out` decoded every plan, only to put the version in front. | A plan that begins as a worker writes it is not decoded. | Not timed by itself. Decoding the plans once took 4 s in the profile of `check`. |
| `generate` walked through every period of every unit, four times. | It walks only through the ramps after starts and before stops. | That walk was half of the profile. The files are the same to the byte. |

We did not give each area a process of its own. That would be the next step, and should give `check` and `validate` most of a factor
of 32. But `up` and `load` hold gRPC channels, which do not survive a fork, and an operator's own engine may not survive one either.

`check` still decodes each plan twice, since a damaged file must be bad input before any plan is judged.
