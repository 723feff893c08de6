"""The words of a title that are understood. A word that is missing here can only cost a question.

So a word belongs among the plain ones only if no sentence made of those says anything of zones,
units, the rows' ends or their day.
"""

import re
from collections.abc import Callable
from typing import Literal, get_args

Fact = Literal["zone", "unit", "start", "day"]

_PLAIN = re.compile(
    "(load|demand|reserve|forecast|prediction|outlook|estimate|profile|schedule|plan|report|export"
    "|table|sheet|page|file|value|figure|source|note|comment|title|version|revision|update|run"
    "|scenario|case|model|area|region|system|grid|network|operator|site|station|plant|farm|unit"
    "|generator|store|line|market|price|cost|row|column|total|summary|example|sample|test|draft|zone"
    "|time|timezone|timestamp|date|day|week|weekend|month|year|hour|minute|period|interval)s?"
    "|data|series|net|gross|power|electricity|consumption|generation|production|output|wind|solar"
    "|pv|hydro|battery|storage|inflow|renewable|weather|availability|capacity|bidding|control"
    "|commitment|confidence|transmission|operations|company|north|south|hourly|daily|weekly|ahead"
    "|intraday|real|today|new|latest|final|revised|actual|expected|local|internal"
    "|confidential|issued|exported|downloaded|prepared|generated|created|updated|published|made"
    "|a|an|the|all|and|or|are|is|as|at|by|for|from|in|of|on|to|with|our|ours|converted|csv|sep|v|kv"
    "|(mon|tues|wednes|thurs|fri|satur|sun)day|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?"
    "|july?|aug(ust)?|september|oct(ober)?|nov(ember)?|dec(ember)?"
    "|(last|wind|netz)?(prognose|last)|bericht|quelle|daten|werte|datum|stand|für|vom|und|alle"
    "|prévision|de|consommation|région"
)
_ABOUT: dict[Fact, re.Pattern[str]] = {
    "zone": re.compile(
        "standard|daylight|savings?|summer|winter|no|not|offset|coordinated|european|z"
        r"|mitteleuropäische|(orts|sommer|winter)?zeit(en|zone)?|heure|[ecmp][sdp]t|[-+]\d.*"
    ),
    "unit": re.compile(
        r"[kmgt]?(w|wh|va|var|j)|(kilo|mega|giga)?watt(s|stunden)?|(ten|hundred|thousand)s?|tausend"
        r"|p|u|pu|per|percent|peak|energy|quarter|scale|factor|x|[%*\u00d7]|10[0.,]*|1[.,]000|0[.,]0*1"
    ),
    "start": re.compile("end|ends|ending|ended|he|marks?|(stunden|perioden|intervall)ende|next"),
    "day": re.compile("tomorrow|next"),
}
# Dates, clock times, and phrases that are plainer than their words
_PHRASES = re.compile(
    r"\d{1,4}([-./])\d\d?\1\d{1,4}(?:t(?=\d))?|(?<![-+\d])\d\d?:\d\d(?::\d\d)?|\b(?-i:KW) ?\d\d?\b"
    r"|\b\d\d?(?=\.? [a-z]{3,9} \d{4})|\b\d\d?(?=,? \d{4})"
    r"|\b(?:end of (?:report|file|data)|week ending)\b",
    re.I,
)
_WORD = re.compile(r"[^\W\d_]+|(?:(?<!\w)[-+])?\d+(?:[.,:]\d+)*|[^\s!-$&-)+-/:-@\[-`{-~\u2013]")


def facts_of(text: str, is_series: Callable[[str], bool]) -> set[Fact]:
    """Those on which its words may bear. One that is not understood may bear on all."""
    facts = set[Fact]()
    for part in _PHRASES.sub(" ", text).split():
        for word in () if is_series(part) else map(str.casefold, _WORD.findall(part)):
            about = {fact for fact, words in _ABOUT.items() if words.fullmatch(word)}
            if not _PLAIN.fullmatch(word) and (about or not word[0].isdecimal()):
                facts |= about or {*get_args(Fact)}
    return facts
