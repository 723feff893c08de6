# `make docs` builds this. The pages come from the repository itself, through pages.py.
site_name: Tieline
docs_dir: assets
site_dir: ../../build/site
strict: true
# So that the pages can also be read from a folder. Searching needs a web server.
use_directory_urls: false
plugins: [search]
hooks: [pages.py, figures.py]
extra_css: [site.css]

validation:
  omitted_files: warn
  anchors: warn
  unrecognized_links: warn
  absolute_links: warn
not_in_nav: |
  *
  !/docs/*.md
  *.json.md

theme:
  name: material
  font: false # Nothing is fetched from elsewhere.
  icon: {logo: material/transmission-tower}
  features: [navigation.sections, navigation.footer, content.code.copy, search.highlight]

markdown_extensions:
  - tables
  - md_in_html
  - pymdownx.highlight
  - pymdownx.superfences
  - pymdownx.arithmatex: {generic: true}
  - toc:
      permalink: true
      # The same anchors as a repository's web view gives to headings.
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}

nav:
  - Start:
      - Overview: README.md
      - docs/tutorial.md
      - docs/pilot.md
  - Use it:
      - docs/daily-use.md
      - docs/readiness.md
      - docs/absence.md
      - docs/real-state.md
      - docs/prices.md
      - docs/commands.md
  - Connect to it:
      - docs/formats.md
      - docs/grid-models.md
      - docs/meshed-grids.md
      - docs/forecasts.md
      - docs/solvers.md
      - docs/model-files.md
      - docs/pypsa.md
      - docs/programming.md
      - docs/api.md
  - Run it:
      - docs/runbook.md
      - docs/certificates.md
      - docs/upgrading.md
      - docs/limits.md
  - Evaluate it:
      - docs/guarantees.md
      - docs/performance.md
      - docs/method.md
      - docs/architecture.md
  - Change it:
      - CONTRIBUTING.md
      - CHANGELOG.md
      - Journal: journal/README.md
      - Benchmarks: bench/README.md
      - Fault tests: tests/faults/README.md
