// Starting and cancelling runs.

import { noteCancelled } from "./alarms.js";
import { act, callCoordinator, Rejected, randomId } from "./api.js";
import { hasEnded } from "./changes.js";
import { now } from "./clock.js";
import { periodAt } from "./detail.js";
import { choice, confirmFirst } from "./dialog.js";
import { html } from "./lib/lit-html/lit-html.js";
import { periodChoices, startOf, stretches } from "./periods.js";
import { obstacles } from "./readiness.js";
import { latestVersion, state, update } from "./state.js";
import { beside, count, person, runKind, when, withScenario } from "./words.js";

const USUAL_DEADLINE_MINUTES = 15;

export function startRun(whatIf) {
  let scenarios = null;
  const named = (listed) => {
    scenarios = listed.scenarios ?? [];
    update();
  };
  callCoordinator("ListScenarios").then(named, () => null);
  const { latest } = state;
  const marked = ([t, name]) => [t, t < begun(latest) ? `${name}, which has begun` : name];
  const later = latestVersion() ? periodChoices(latest).slice(1).map(marked) : [];
  const keeps = latest?.startMs && latestVersion() && !(whatIf && hasEnded(latest));
  const first = keeps
    ? `the first that has not ${latest.gateClosureMs ? "closed" : "begun"}`
    : "the first of the horizon";
  const fields = () => html`
    ${choice("Scenario", "scenario", [["", scenarios ? "none" : "none (the list is loading)"], ...(scenarios ?? []).map((name) => [name, name])])}
    ${choice("First period to plan", "from", [[0, first], ...later])}
    <label>Deadline in minutes
      <input name="minutes" type="number" min="0.1" max="10080" step="any" required value=${USUAL_DEADLINE_MINUTES} /></label>
    <label class="tick"><input name="hold" type="checkbox" />Go on around an area whose solver is down, or that is absent</label>`;
  confirmFirst(whatIf ? "Start a what-if" : "Start a run", fields, (values) =>
    proposeRun(whatIf, values, latest),
  );
}

/** The key is drawn once for what is confirmed, so however often it is sent, it starts one run. */
function proposeRun(whatIf, { scenario, from, minutes, hold }, latest) {
  const [, fromText] = Number(from) ? periodChoices(latest)[from] : [];
  const request = {
    key: `page-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`,
    deadline: `${Math.round(60 * minutes)}s`,
    scenario,
    fromPeriod: Number(from),
    // If the horizon has rolled since the period was chosen, its number means another time.
    start: fromText && latest.startMs ? new Date(latest.startMs).toISOString() : undefined,
    whatIf,
    allowHold: Boolean(hold),
  };
  const replaces = latestVersion() ? `replaces version ${latestVersion()}` : "is published";
  const sentences = [
    whatIf
      ? "A what-if publishes nothing, and yields to the runs that do."
      : html`If the areas agree, <b>the new schedule ${replaces} in every area</b>.`,
    `It uses ${scenario ? `the scenario ${scenario}` : "no scenario"}, and is refused unless it is done within ${count(Number(minutes), "minute")}.`,
    fromText && `It plans from ${fromText}, and keeps the periods before that.`,
    hold &&
      "An area whose solver is down may be held at its last plan. One that is out of reach may be left at the flows of its standing vote.",
  ];
  // A rejection must hold for the earlier tries too, whose copies may still be on their way.
  let id = randomId();
  const send = async () => {
    const { run } = await act("SubmitRun", { ...request, id }).catch((error) => {
      if (error instanceof Rejected) id = randomId();
      throw error;
    });
    update({ inspected: whatIf ? `run/${run.id}` : null }); // A run that publishes is shown anyway.
  };
  const warnings = () => warningsOf(request, latest, minutes);
  return { sentences, warnings, verb: whatIf ? "Start the what-if" : "Start and publish", send };
}

/** How many periods of a horizon have begun, or begin within some time. */
const begun = (shown, withinMs = 0) =>
  shown.startMs === null
    ? 0
    : Math.min(shown.periods, Math.max(0, periodAt(shown, now() + withinMs) + 1));

/** An area that is away may come back, or be held. The horizon's end has its own warning. */
const isCertain = ({ level, cause }) => level === "bad" && !/^CAUSE_(AWAY|ENDED)$/.test(cause);

/** What the coordinator would warn of, or reject, only once it has the request. */
function warningsOf({ whatIf, scenario, fromPeriod }, chosenOn, minutes) {
  const { latest } = state;
  const inForce = latest?.run?.request?.scenario;
  const drops = inForce && inForce !== scenario;
  // Readiness is known only of a run without options.
  const obstacle = !(whatIf || scenario || fromPeriod) && obstacles().find(isCertain);
  return [
    obstacle && `${obstacle.text}: ${obstacle.reason}.`,
    drops && `This drops the scenario ${inForce}, which version ${latestVersion()} has.`,
    latest &&
      (fromPeriod || (whatIf && hasEnded(latest)) || !latestVersion()
        ? replanning(fromPeriod ? chosenOn : latest, fromPeriod, whatIf)
        : !whatIf && keeping(latest, minutes)),
  ];
}

function replanning(shown, from, whatIf) {
  if (from >= begun(shown)) return null;
  const past = stretches(shown, [...Array(begun(shown)).keys()].slice(from));
  if (!latestVersion()) return `This also plans ${past}, which has passed or begun.`;
  return `This plans ${past} again, although that time has passed or begun.
    ${whatIf ? "Those hours may then differ from the published ones." : "What was published for it will be replaced."}`;
}

/** A run keeps the periods whose gates have closed by its decision. */
function keeping(latest, minutes) {
  if (latest.startMs === null) return null;
  const open = begun(latest, latest.gateClosureMs);
  if (open === latest.periods) {
    return `Every period has begun${latest.gateClosureMs ? " or closed" : ""}, so this run will be rejected. Roll the horizon with \`tieline run --start\`.`;
  }
  const closesMs = startOf(latest, open) - latest.gateClosureMs;
  return (
    closesMs < now() + 60_000 * minutes &&
    `Unless the run is done by ${when(closesMs)}, it also keeps the period that begins at ${when(startOf(latest, open))}.`
  );
}

export function cancelRun(run) {
  const by = beside(" by ", person(run.submittedBy));
  const sentences = [
    `The run “${withScenario(runKind(run), run)}” was started${by} on ${when(run.submitted)}.`,
    "It will be refused, and the version in force stays. If it finishes first, its outcome stands.",
  ];
  const send = async () => {
    const { run: ended } = await act("CancelRun", { run: run.id });
    if (ended.refusal === "REFUSAL_CANCELLED") noteCancelled(run.id);
  };
  confirmFirst("Cancel a run", null, () => ({ sentences, verb: "Cancel the run", send }));
}
