"""`conform`."""

import json
import textwrap
from dataclasses import asdict
from itertools import chain
from typing import Annotated

from typer import Argument, Exit

from tieline.cli import options
from tieline.cli.exits import Status
from tieline.client import BadRequestError

_MARKS = {True: "ok", False: "WRONG", None: "-"}


def conform(
    study: options.StudyFolder,
    area: Annotated[
        str, Argument(metavar="AREA", help="The area to test. No other area's file is read.")
    ],
    scenario: options.Scenario = "",
    engines: options.Engines = None,
    engine_time_limit: options.EngineTimeLimit = "60s",
    as_json: options.Json = False,
) -> None:
    """Test an area's own solver. The exit status is 1 if it fails any check."""
    from tieline.area.engines.own.conformance import examine
    from tieline.area.model.inputs import AreaInputs
    from tieline.area.tasks.meshed import check_bids_suffice
    from tieline.area.tasks.twin_trial import TwinTrial
    from tieline.study import load_study

    loaded = load_study(study, scenario, only=[area])
    loaded = loaded.with_programs(options.programs(engines, engine_time_limit))
    if area not in loaded.worker_solvers:
        reason = f"is missing, and there is no --engine {area}=COMMAND"
        raise BadRequestError(f"{study / 'areas' / area}.json: solver: {reason}")
    inputs = AreaInputs.from_study(loaded, area)
    for tie in inputs.brief.ties:
        tie.ClearField("loss_factor")  # An engine is told nothing of losses.
    if inputs.program:
        check_bids_suffice(inputs)
    examination, findings = examine(inputs), []
    twin = TwinTrial(loaded, area) if inputs.content.twin else None
    for finding in chain(examination.findings(), twin.findings() if twin else ()):
        findings.append(finding)
        if not as_json:
            print(f"{_MARKS[finding.passed]:<7}It {finding.promise}.", flush=True)
            if finding.fault:
                words, *output = finding.fault.splitlines()  # a program's output is left as it is
                print(textwrap.indent("\n".join([*textwrap.wrap(words, 85), *output]), " " * 9))
    conforms, seconds = all(finding.passed for finding in findings), examination.seconds()
    warnings = [*examination.warnings(), *(twin.warnings if twin else ())] if conforms else []
    if as_json:
        checks = [asdict(finding) for finding in findings]
        report = {"conforms": conforms, "checks": checks, "seconds": seconds}
        print(json.dumps(report | {"warnings": warnings}))
    elif conforms:
        for warning in warnings:
            print(textwrap.fill(f"Warning: {warning}", 94, subsequent_indent=" " * 9))
        relaxed = f", and a relaxed one {seconds['relaxed']:.2g} s" if seconds["relaxed"] else ""
        pace = f"A complete plan takes {seconds['whole']:.2g} s{relaxed}."
        print(f"The engine of {area} can take part in a run. {pace}")
    else:
        print(f"The engine of {area} is not ready to take part in a run.")
    if not conforms:
        raise Exit(Status.INVALID_RESULT)
