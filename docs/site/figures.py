"""An MkDocs hook that draws formulas and diagrams while the site is built.

The pages then need no scripts from elsewhere, and a mistake in either fails the build.
"""

import html
import re

import mermaidx
from latex2mathml.converter import convert
from mkdocs.exceptions import PluginError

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
    latex = html.unescape(match[2]).replace(r"\arg", r"\operatorname{arg}")
    mathml = convert(latex, display="block" if match[1] == "div" else "inline").replace(r"\_", "_")
    # The converter copies a command that it does not know into its output.
    if "\\" in mathml:
        raise PluginError(f"this formula has a command that cannot be drawn: {latex}")
    return mathml
