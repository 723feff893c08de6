"""`conform`."""

import json
import textwrap
from dataclasses import asdict
from typing import Annotated

from typer import Argument, Exit

from tieline.cli import options
from tieline.cli.exits import Status
from tieline.client import BadRequestError

_MARKS = {True: "ok", False: "WRONG", None: "-"}


def conform(
    study: options.StudyFolder,
    area: Annotated[str, Argument(metavar="AREA", help="Only its file and grid.json are read.")],
    scenario: options.Scenario = "",
    as_json: options.Json = False,
) -> None:
    """Say what an area's own solver gets wrong. The exit status is 1 if there is anything."""
    from tieline.area.engines.own.conformance import Conformance
    from tieline.area.model.inputs import AreaInputs
    from tieline.study import load_study

    loaded = load_study(study, scenario, only=[area])
    if not (solver := loaded.own_solvers.get(area)):
        raise BadRequestError(f"{study / 'areas' / area}.json: solver: is missing")
    examination, findings = Conformance(AreaInputs.from_study(loaded, area)), []
    for finding in examination.findings():
        findings.append(finding)
        if not as_json:
            print(f"{_MARKS[finding.passed]:<7}It {finding.promise}.", flush=True)
            if finding.fault:
                print(textwrap.indent(textwrap.fill(finding.fault, 85), " " * 9), flush=True)
    conforms = all(finding.passed for finding in findings)
    seconds = {
        "relaxed": examination.seconds(integral=False),
        "whole": examination.seconds(integral=True),
    }
    if as_json:
        checks = [asdict(finding) for finding in findings]
        print(json.dumps({"conforms": conforms, "checks": checks, "seconds": seconds}))
    elif conforms:
        pace = "A call takes {relaxed:.2g} s, or {whole:.2g} s with integral decisions."
        print(f"{solver} can take part in a run as {area}. {pace.format(**seconds)}")
    else:
        print(f"{solver} is not ready to take part in a run.")
    if not conforms:
        raise Exit(Status.INVALID_RESULT)
