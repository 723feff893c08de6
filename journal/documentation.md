# Plain documentation, and a site

## The problem

A review of eb95a54 found that the tutorial could be followed, but the reference pages could not. They had been
compressed until sentences such as "Every slot's run keeps a past" and "The rule on starting costs availability" meant
nothing on a first reading. Most pages began with rules, many terms were never defined, and the pages could not be
searched.

## The pages

We rewrote them for a power-systems engineer who does not know the project. A page now begins with an example, and
[the glossary](../docs/glossary.md) defines our own terms. Tables whose cells held whole rules in shorthand became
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
