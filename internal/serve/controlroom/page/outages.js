// The ties that are out of service, and a dispatcher's changes to them.

import { act, callCoordinator, Rejected, randomId } from "./api.js";
import { readChanges } from "./changes.js";
import { now } from "./clock.js";
import { firstLivePeriod } from "./detail.js";
import { choice, confirmFirst, mayAct } from "./dialog.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { periodChoices, startOf } from "./periods.js";
import { failed } from "./shell.js";
import { state, update } from "./state.js";
import { when } from "./words.js";

const NO_RUN_STARTS = "This starts no run. The schedule changes with the next one.";

/** `tieline outage --over` ends a trip, and spares what is booked until it has begun. */
const KINDS = [
  ["", "as its times suggest"],
  ["trip", "a trip"],
  ["booked", "booked ahead"],
];

/** Replies are ordered by their requests, and not by revision, which a restore takes back. */
let [asked, shown] = [0, 0];

export async function readOutages() {
  const turn = ++asked;
  const listed = await callCoordinator("ListTieOutages");
  if (turn < shown) return;
  shown = turn;
  update({ outages: listed });
}

const revisionOf = (listed) => Number(listed?.gridRevision ?? 0);

/** The coordinator keeps those that were over before the horizon began, for runs that go back. */
const isPast = ({ until }) => Date.parse(until) <= Math.min(Date.parse(state.outages.start), now());

export function outages() {
  const listed = (state.outages?.outages ?? []).filter((outage) => !isPast(outage));
  const mayAdd = mayAct() && state.outages?.ties && state.latest;
  if (!listed.length && !mayAdd) return nothing;
  return html`<section class="card outages" aria-label="Tie outages">
    <header><h3>Tie outages</h3><span class="muted">${listed.length || "none"}</span>
      ${mayAdd ? html`<button @click=${takeOut}>Take a tie out…</button>` : nothing}</header>
    <ul class="scroll">${listed.map(row)}</ul>
  </section>`;
}

const row = (outage) => html`<li>
  <span><b>${outage.tie}</b> <span class="muted">${lasting(outage)}</span></span>
  ${mayAct() ? html`<button @click=${() => putBack(outage)}>Put back…</button>` : nothing}
</li>`;

function lasting({ from, until, fromPeriod = 0, untilPeriod }) {
  const end = until ? when(until) : untilPeriod ? `period ${untilPeriod}` : "further notice";
  return `from ${from ? when(from) : `period ${fromPeriod}`} until ${end}`;
}

function takeOut() {
  const { latest } = state;
  const periods = periodChoices(latest);
  const ends = periodChoices({ ...latest, periods: latest.periods + 1 }).slice(1);
  const ties = state.outages.ties.map((name) => [name, name]);
  const tie = document.querySelector("tr.chosen")?.dataset.tie; // the one in the chart
  const current = Math.min(firstLivePeriod(latest, now()), latest.periods - 1);
  const fields = () => [
    choice("Tie", "tie", ties, tie),
    choice("Out from", "from", periods, current),
    choice("Back at", "until", [[0, "further notice"], ...ends]),
    choice("Kind", "kind", KINDS),
  ];
  confirmFirst("Take a tie out of service", fields, (values) => {
    const [from, until] = [Number(values.from), Number(values.until)];
    const outage = outageOf(latest, values.tie, from, until);
    if (until && until <= from) return { objection: "The tie must be back after it goes out." };
    if (Date.parse(outage.until) <= now()) {
      return { objection: "That outage is over already, so no run would take it into account." };
    }
    outage.booked = values.kind ? values.kind === "booked" : markOf(latest, outage);
    const text = html`<b>${outage.tie} will be out of service</b> ${lasting(outage)}, in every run that starts from now on.`;
    return {
      sentences: [text, NO_RUN_STARTS],
      verb: "Take it out",
      send: change({ add: [outage] }),
    };
  });
}

/** Where periods have times, those are stored, since a roll of the horizon renumbers the periods. */
function outageOf(shown, tie, fromPeriod, untilPeriod) {
  if (shown.startMs === null) return { tie, fromPeriod, untilPeriod };
  const time = (period) => new Date(startOf(shown, period)).toISOString();
  return { tie, from: time(fromPeriod), until: untilPeriod ? time(untilPeriod) : undefined };
}

/** As for the command, a trip may be dated by the first period that a run can change. */
function markOf(shown, { from, until }) {
  if (!from || until) return undefined;
  return Date.parse(from) > now() + 2 * (startOf(shown, 1) - startOf(shown, 0));
}

function putBack(outage) {
  const text = html`<b>The outage of ${outage.tie} is removed.</b> It was to last ${lasting(outage)}.`;
  confirmFirst("Put a tie back in service", null, () => ({
    sentences: [text, NO_RUN_STARTS],
    verb: "Put it back",
    send: change({ remove: [outage] }),
  }));
}

/** A change holds only for what was on the screen. Its ticket is drawn once, however often it is sent. */
function change(request) {
  const gridRevision = revisionOf(state.outages);
  const { mark } = state.outages;
  const ticket = { mark, id: randomId() };
  return () =>
    act("ChangeTieOutages", { ...request, gridRevision, ticket })
      .catch(explain)
      .finally(() => Promise.all([readOutages(), readChanges()]).catch(failed));
}

function explain(error) {
  if (!(error instanceof Rejected && error.message.startsWith("grid_revision:"))) throw error;
  throw new Rejected(
    "somebody has just changed the grid or its outages, so nothing was done. Look at them, and start again",
  );
}
