"""Writes the references into the folder that the command line names."""

import sys
from pathlib import Path

from docs.site.reference import api, commands, known_issues, openapi
from docs.site.reference.protos import Protos

folder, protos = Path(sys.argv[1]), Protos()
(folder / "api.md").write_text(api.page(protos), "utf-8")
(folder / "commands.md").write_text(commands.page(), "utf-8")
(folder / "known-issues.md").write_text(known_issues.page(), "utf-8")
(folder / "openapi.json").write_text(openapi.text(protos), "utf-8")
