# Having an import account for its source

## The problem

An independent test found 25 faults in `import-network`, most of them silent. Our check had compared a study's flows with pypowsybl's, so it
could not see what pypowsybl itself had dropped or mislabelled. It also ran only in tests, on files that the library had written.

## Options

| Option | Why it lost or won |
|---|---|
| Pass on the library's log as remarks | It logs nothing of what it never reads, such as switching devices, and a great deal of what does not matter. The small public UCTE files have up to 25 warnings each. The log goes to a file. |
| Our own readers for RAW and UCTE-DEF | They would need every transformer model and RAW's substations, and would leave no second opinion on flows. |
| Take an inventory from the file, restate what the library would skip, and compare | Chosen. The inventory needs only identifiers, states and powers. The conversion stays the library's. |

There are two comparisons. `library.py` holds the library's network against the file. `accounts.py` holds the study's own documents against
the library's DC load flow, with a sparse solve of its own. Flows that the library holds to no law enter that as injections: lines that it has
not paired, and links.

A repeated identifier stops the import. The library takes it for a correction, whereas some exporters mean a second circuit, and only the
operator knows which.

## What the check found

We ran it on 117 public files and sets from the repository of powsybl-core, beside the earlier release.

- ENTSO-E's MicroGrid Type 2 has a link of 100 MW inside Belgium, which the library dropped for the smoothing reactor on its DC side. Nobody
  had reported that. The reactor is now handed over as a switch.
- Our first rule for a UCTE node's country was its `##Z` header. Two public files have nodes under another country's header, so it is the code.
- Five files that used to import now stop. They are the library's own tests of unknown buses and repeated identifiers, and one has a GNE device.
- The library overlooks CGMES 3's `inService` ([W2871](bugs/w2871-cgmes-in-service.md)).
- Our count first took equipment with `%23` in its identifier for lost, since the library decodes that.

Of 260 small random UCTE and RAW systems, with open lines, couplers, shared X-nodes, three-winding transformers and links, the check refused none.
One had no branch in service.

## What it costs

Single runs of the command on `case20758_epigrids`, old and new at the same time on two cores of a busy machine:

| Input | Before | Now |
|---|---|---|
| RAW | 15 s, 1.5 GB | 20 s, 1.9 GB |
| CGMES, 132 MB | 23 s, 2.9 GB | 34 s, 3.0 GB |

Most of that is the second reading of the file. The first version took 38 and 61 seconds beside 23 and 32, because one set difference made it quadratic.

## What it does not see

Ratings are not compared with the file, nor is a generator's capacity outside RAW. A reactance that the library misreads is in both flows.
XIIDM is the library's own format, and gets no inventory.
