"""An MkDocs hook that draws formulas and diagrams while the site is built.

The pages then need no scripts from elsewhere, and a mistake in a diagram fails the build.
"""

import html
import re

import mermaidx
from latex2mathml.converter import convert

_DIAGRAM = re.compile(r"^```mermaid\n(.*?)^```$", re.MULTILINE | re.DOTALL)
# As the extension pymdownx.arithmatex marks them.
_FORMULA = re.compile(r'<(span|div) class="arithmatex">\\[(\[](.*?)\\[)\]]</\1>', re.DOTALL)


def on_page_markdown(markdown: str, **_: object) -> str:
    return _DIAGRAM.sub(_diagram, markdown)


def on_page_content(content: str, **_: object) -> str:
    return _FORMULA.sub(_formula, content)


def _diagram(match: re.Match[str]) -> str:
    return f'<div class="diagram">{mermaidx.render(match[1]).svg()}</div>'


def _formula(match: re.Match[str]) -> str:
    return convert(html.unescape(match[2]), display="block" if match[1] == "div" else "inline")
