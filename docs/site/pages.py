"""An MkDocs hook that takes the site's pages from the repository, at the same paths.

The documents link to source files and folders. Each of those gets a page too, so that the same
links work in the repository and on the site.
"""

import posixpath
import re
from pathlib import Path

from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files

ROOT = Path(__file__).parents[2]
_FIRST_PAGES = ("*.md", "docs/*.md", "journal/*.md")
# Code comes first, so that what looks like a link inside it is left alone.
_LINK = re.compile(r"```.*?```|`[^`\n]*`|\]\((?!https?:)(?P<path>[^)#\s]+)", re.DOTALL)
_NOT_SEARCHED = "---\nsearch:\n  exclude: true\n---\n"


def on_files(files: Files, config: MkDocsConfig) -> Files:
    """Adds the documents, and everything that can be reached from them by links."""
    waiting = [path for pattern in _FIRST_PAGES for path in ROOT.glob(pattern)]
    while waiting:
        path = waiting.pop()
        if not path.exists() or _page_of(path) in files.src_uris:
            continue  # MkDocs itself reports a link to something that is missing.
        content = path.read_bytes() if path.suffix == ".png" else _markdown_of(path, waiting)
        files.append(File.generated(config, _page_of(path), content=content))
    return files


def _page_of(path: Path) -> str:
    name = path.relative_to(ROOT).as_posix()
    return name if path.suffix in (".md", ".png") else f"{name}.md"


def _markdown_of(path: Path, linked: list[Path]) -> str:
    """Also adds the files that the page links to to `linked`."""
    title = f"{_NOT_SEARCHED}# `{path.relative_to(ROOT)}`\n\n"
    if path.is_dir():
        entries = sorted(e for e in path.iterdir() if not e.name.startswith(("__pycache__", ".")))
        text = title + "\n".join(f"- [`{e.name}`]({path.name}/{e.name})" for e in entries)
    elif path.suffix == ".md":
        text = path.read_text()
    else:
        return f"{title}``````{path.suffix[1:]}\n{path.read_text(errors='replace')}\n``````\n"

    def relink(match: re.Match[str]) -> str:
        if not match["path"]:
            return match[0]
        linked.append(target := (path.parent / match["path"]).resolve())
        return "](" + posixpath.relpath(_page_of(target), posixpath.dirname(_page_of(path)) or ".")

    return _LINK.sub(relink, text)
