# Plain documentation, and a site

## The problem

A review of eb95a54 found that the tutorial could be followed, but the reference pages could not. They had been
compressed until sentences such as "Every slot's run keeps a past" and "The rule on starting costs availability" meant
nothing on a first reading. Most pages began with rules, many terms were never defined, and the pages could not be
searched.

## The pages

We rewrote them for a power-systems engineer who does not know the project. A page now begins with an example, and
[the glossary](../docs/limits.md#glossary) defines our own terms. Tables whose cells held whole rules in shorthand became
paragraphs. Lists of test names moved to the end of the guarantees, and some internal figures were dropped, such as how
many solver states a gateway keeps. The pages became longer, which we accept. Nearly all headings were kept, so that old
links still work.

## The site

The pages must also work where the repository is read as files, and they link to the journal and to source code.

| Question | Options | Choice |
|---|---|---|
| Links out of `docs/` | Point them at a hosted copy of the repository; or give the site the repository's own layout. | The second, because there is no hosted address to rely on. A hook follows every link, and makes a page for each source file or folder that it reaches. Those pages are left out of the search. |
| Formulas and diagrams | Load MathJax and Mermaid from a public server, as is usual; keep copies in the repository; or draw them during the build. | The third, with `latex2mathml` and `mermaidx`. A control room may have no internet access, and the build then needs only Python. We did not build the other two. |
| Checking links | Build the site in `make test`; or check the Markdown directly. | The existing test of the Markdown, which takes under a second. The site's build takes about ten seconds and needs 26 more packages, so only `make docs` does it. |

The theme, Material for MkDocs, announces that its maintenance ends in May 2027. Its version is pinned. We have not
tried its successor, Zensical, with our two hooks.

## What a new reader stumbled over

After the rewrite, the pages were read once more in the site's order, without the source code or the journal, and
compared with the commands' help. About 95 places were mended, and [the method](../docs/method.md) was rewritten.

| Kind of difficulty | Examples | What we did |
|---|---|---|
| A term came before its explanation, or had none. | Residual and central optimum in the README's first paragraph; coordinator and solve in the tutorial; premium, clearing, relaxation, holder and witness. | We explained each where it first appears, and added 26 entries to the glossary. |
| A word meant something else to a power engineer. | A *closed* tie carries no power, which is the opposite of a closed breaker. | We kept the word and defined it, except on the page about outages, which no longer relies on it. |
| One word had two meanings. | In the method, a *gap* was both money and MW, and *hold* had nothing to do with a held area. | A gap is now always money, a mismatch is MW, and only areas are held. |
| Similar words had different meanings. | A run can be refused, declined or rejected. | The glossary now has all three. |
| The method spoke in metaphors, and had no example. | Prices "regret" decisions, multipliers "run away", and a version cannot be kept "unheard". | The page now begins with one round in numbers, and has a table of the stages. |
| Pages disagreed with the help. | Exit status 3 was described only as a refusal, and `check --base` was missing. | We corrected the page on the command line. |

The rewrite of the method kept the old page's figures, and did not check them against the code. These points could not
be settled from the pages:

- The method does not say what the 0.03% in a rung is a share of, how short a slow area's calls may be, or when rounds
  count as slow. Nor does it say whether the 85 slow rounds may go beyond an explicit `--improve-for`.
- Its diagram has no node for the survey that [the loop law](../docs/meshed-grids.md#loop-flows) describes.
- `tieline timetable --help` gives both 20 and 0 as the default of `--limit`, and the last line of `tieline --help`
  leaves out exit status 1.
