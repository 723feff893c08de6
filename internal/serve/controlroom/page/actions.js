// Starting and cancelling runs.

import { act, callCoordinator, Rejected, randomId } from "./api.js";
import { choice, confirmFirst } from "./dialog.js";
import { html } from "./lib/lit-html/lit-html.js";
import { periodChoices } from "./periods.js";
import { latestVersion, now, state, update } from "./state.js";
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
  const later = latestVersion() ? periodChoices(latest).slice(1) : [];
  const first = latest?.startMs && !whatIf ? "the first that has not begun" : "the first";
  const fields = () => html`
    ${choice("Scenario", "scenario", [["", scenarios ? "none" : "none (the list is loading)"], ...(scenarios ?? []).map((name) => [name, name])])}
    ${choice("First period to plan", "from", [[0, first], ...later])}
    <label>Deadline in minutes
      <input name="minutes" type="number" min="0.1" max="10080" step="any" required value=${USUAL_DEADLINE_MINUTES} /></label>
    <label class="tick"><input name="hold" type="checkbox" />Go on around an area whose solver is down</label>`;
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
  const inForce = state.latest?.run?.request?.scenario;
  const replaces = latestVersion() ? `replaces version ${latestVersion()}` : "is published";
  const sentences = [
    whatIf
      ? "A what-if publishes nothing, and yields to the runs that do."
      : html`If the areas agree, <b>the new schedule ${replaces} in every area</b>.`,
    `It uses ${scenario ? `the scenario ${scenario}` : "no scenario"}, and is refused unless it is done within ${count(Number(minutes), "minute")}.`,
    fromText && `It plans from ${fromText}, and keeps the periods before that.`,
    hold && "An area whose solver is down may be held at its last plan.",
    !whatIf &&
      inForce &&
      inForce !== scenario &&
      `This drops the scenario ${inForce}, which the version in force has.`,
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
  return { sentences, verb: whatIf ? "Start the what-if" : "Start and publish", send };
}

export function cancelRun(run) {
  const by = beside(" by ", person(run.submittedBy));
  const sentences = [
    `The run “${withScenario(runKind(run), run)}” was started${by} at ${when(run.submitted, now())}.`,
    "It will be refused, and the version in force stays. If it finishes first, its outcome stands.",
  ];
  const send = () => act("CancelRun", { run: run.id });
  confirmFirst("Cancel a run", null, () => ({ sentences, verb: "Cancel the run", send }));
}
