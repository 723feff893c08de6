"""Writes the generated documents under the folder that the command line names."""

import sys
from pathlib import Path

from docs.site.reference import api, commands, known_issues, openapi
from docs.site.reference.protos import Protos

root, protos = Path(sys.argv[1]), Protos()
(root / "docs").mkdir(exist_ok=True)
(root / "docs/api.md").write_text(api.page(protos), "utf-8")
(root / "docs/commands.md").write_text(commands.page(), "utf-8")
(root / "docs/openapi.json").write_text(openapi.text(protos), "utf-8")
(root / "README.md").write_text(known_issues.readme(), "utf-8")
