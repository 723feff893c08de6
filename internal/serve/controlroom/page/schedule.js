// The schedule that is shown, alone or against another: its heading, map, periods and ties.

import { matchingPeriod, periodAt, tiesIn } from "./detail.js";
import { remembering } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { legend, map } from "./map.js";
import { periods } from "./periods.js";
import { latestVersion, now, state, update } from "./state.js";
import { tieChart, tieTable } from "./ties.js";
import { count, few, moment, nameOf, scheduleTitle, whole } from "./words.js";

export function schedule() {
  const shown = state.shown ? state.details.get(state.shown) : state.latest;
  const other = state.compared && state.details.get(state.compared);
  if (!shown?.periods || (state.compared && !other?.periods)) return absence(shown, other);
  const scene = stage(shown, other);
  return html`
    <section class="card schedule" aria-label="Schedule">
      <header>${heading(scene)} ${shown.run ? comparison(shown) : nothing}</header>
      ${map(scene)} ${shown.run ? [legend(scene), periods(scene)] : nothing}
    </section>
    ${shown.run && scene.ties.length ? html`<div class="ties">${tieTable(scene)} ${tieChart(scene)}</div>` : nothing}`;
}

function absence(shown, other) {
  const chosen = state.shown || state.compared;
  let text = chosen ? "That schedule is no longer kept in detail." : "No grid has been loaded yet.";
  if (!state.overview || shown === undefined || other === undefined) text = "Loading…";
  return html`<section class="card schedule empty">${text} ${chosen ? backButton() : nothing}</section>`;
}

const horizonOf = remembering((shown, other) => {
  const horizon = Array.from({ length: shown.periods }, (_, t) => tiesIn(shown, other, t));
  const widestMw = horizon.flat().reduce((most, { mw }) => Math.max(most, Math.abs(mw) || 0), 1);
  return { horizon, widestMw };
});

/** Gathers what every part of the view needs. Widths compare across periods: they have one scale. */
function stage(shown, other) {
  const { horizon, widestMw } = horizonOf(shown, other);
  const wanted = state.period ?? (other ? mostChanged(horizon) : periodAt(shown, now()));
  const period = Math.min(
    shown.periods - 1,
    Math.max(0, wanted ?? shown.run?.request?.fromPeriod ?? 0),
  );
  return { shown, other, horizon, widestMw, period, ties: horizon[period] };
}

function mostChanged(horizon) {
  const totals = horizon.map((ties) => ties.reduce((sum, { mw }) => sum + (Math.abs(mw) || 0), 0));
  return totals.indexOf(Math.max(...totals));
}

function heading(scene) {
  const { run } = scene.shown;
  if (!run) return html`<h2>No version has been committed yet</h2>`;
  const inForce = Number(run.version) === latestVersion();
  const standing = inForce ? "in force" : run.version ? "superseded" : "not published";
  return html`
    <h2>${scheduleTitle(run)}</h2>
    <span class="tag ${inForce ? "" : "aside"}">${standing}</span>
    ${run.held?.length ? html`<span class="tag caution">${few(run.held, 1)} held</span>` : nothing}
    ${run.wideGap ? html`<span class="tag caution">wide gap</span>` : nothing}
    ${run.noGapBound ? html`<span class="tag caution">no gap bound</span>` : nothing}
    <span class="muted summary">${summary(scene)}</span>
    ${state.shown || state.compared ? backButton() : nothing}`;
}

function summary({ shown, other, horizon, period, ties }) {
  if (!other) {
    const congested = ties.filter((tie) => tie.congested).length;
    const known = ties.filter(({ tie }) => !tie.hidden).length;
    return `${congested} of ${known < ties.length ? "your " : ""}${count(known, "tie")} at their limit in this period`;
  }
  const matching = matchingPeriod(shown, other, period);
  if (matching < 0 || matching >= other.periods) return "The other does not cover this period";
  const movedMw = horizon.flat().reduce((sum, { mw }) => sum + (Math.abs(mw) || 0), 0);
  return `${whole((movedMw * shown.periodMs) / 3_600_000)} MWh differ over the horizon`;
}

const backButton = () =>
  html`<button @click=${() => update({ shown: null, compared: null, inspected: null, period: null })}>
    ${state.shown ? "Back to the version in force" : "Stop comparing"}</button>`;

function comparison(shown) {
  const evaluated = state.overview.whatIfs?.filter((run) => run.outcome === "OUTCOME_EVALUATED");
  const listed = [...state.versions, ...(evaluated ?? []), state.details.get(state.compared)?.run];
  const choices = new Map(listed.filter(Boolean).map((run) => [nameOf(run), run]));
  choices.delete(nameOf(shown.run));
  const option = ([name, run]) =>
    html`<option value=${name} .selected=${name === state.compared}>
      ${scheduleTitle(run)}${run.decided ? ` (${moment(run.decided, now())})` : ""}</option>`;
  return html`<label class="against">Compare with
    <select @change=${(event) => update({ compared: event.target.value || null })}>
      <option value="" .selected=${!state.compared}>nothing</option>
      ${[...choices].map(option)}
    </select></label>`;
}
