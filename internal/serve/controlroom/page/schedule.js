// The schedule that is shown, alone or against another: its heading, map, periods and ties.

import { breach, hasEnded } from "./changes.js";
import { now } from "./clock.js";
import { differences } from "./comparison.js";
import { matchingPeriod, periodAt, tiesIn } from "./detail.js";
import { remembering } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { limitTable } from "./limits.js";
import { legend, map } from "./map.js";
import { FOLLOW_THE_CLOCK, periods, shownPeriod, stretches } from "./periods.js";
import { latestVersion, state, update } from "./state.js";
import { tieChart, tieTable } from "./ties.js";
import { frozenAreas } from "./votes.js";
import { count, moment, nameOf, scheduleTitle, whole } from "./words.js";

export function schedule() {
  const shown = state.shown ? state.details.get(state.shown) : state.latest;
  const other = state.compared && state.details.get(state.compared);
  if (!state.overview || !shown?.periods || (state.compared && !other?.periods))
    return absence(shown, other);
  const scene = stage(shown, other);
  const note = other && differences(shown, other);
  return html`
    <section class="card schedule" aria-label="Schedule">
      <header>${heading(scene)} ${shown.run ? comparison(shown) : nothing}</header>
      ${note ? html`<p class="note caution">${note}</p>` : nothing}
      ${map(scene)} ${shown.run ? [legend(scene), periods(scene)] : nothing}
    </section>
    ${shown.run && scene.ties.length ? html`<div class="ties">${tieTable(scene)} ${tieChart(scene)}</div>` : nothing}
    ${limitTable(scene)}`;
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
  const movements =
    other &&
    horizon[0].map((_, row) =>
      movement(
        shown,
        horizon.map((ties) => ties[row].mw),
      ),
    );
  return { horizon, widestMw, movements, usualPeriod: other ? mostChanged(horizon) : undefined };
});

/** How one tie's flow has changed over the whole horizon. */
function movement(shown, changesMw) {
  const sizes = changesMw.map((mw) => Math.abs(mw) || 0);
  const largestMw = Math.max(...sizes);
  const movedMwh = (sizes.reduce((sum, mw) => sum + mw, 0) * shown.periodMs) / 3_600_000;
  return { largestMw, largestIn: sizes.indexOf(largestMw), movedMwh };
}

/** Gathers what every part of the view needs. Widths compare across periods: they have one scale. */
function stage(shown, other) {
  const { horizon, widestMw, movements, usualPeriod } = horizonOf(shown, other);
  const period = shownPeriod(shown, usualPeriod);
  const inForce = !other && Number(shown.run?.version) === latestVersion();
  const judged = (each, row) => ({
    ...each,
    ...movements?.[row],
    ...(inForce && breach(shown, each.tie, period)),
  });
  return { shown, other, horizon, widestMw, period, inForce, ties: horizon[period].map(judged) };
}

function mostChanged(horizon) {
  const totals = horizon.map((ties) => ties.reduce((sum, { mw }) => sum + (Math.abs(mw) || 0), 0));
  return totals.indexOf(Math.max(...totals));
}

function heading(scene) {
  const { run } = scene.shown;
  if (!run) return html`<h2>No version has been committed yet</h2>`;
  const standing = standingOf(scene.shown);
  return html`
    <h2>${scheduleTitle(run)}</h2>
    <span class="tag ${standing === "in force" ? "" : "aside"}">${standing}</span>
    ${run.version && run.request?.scenario ? html`<span class="tag">scenario ${run.request.scenario}</span>` : nothing}
    ${frozenAreas(run, 1).map((text) => html`<span class="tag caution">${text}</span>`)}
    ${run.unscheduled ? html`<span class="tag caution">nothing scheduled for ${stretches(scene.shown, run.unscheduled)}</span>` : nothing}
    ${run.wideGap && !run.noGapBound ? html`<span class="tag caution">wide gap</span>` : nothing}
    ${run.noGapBound ? html`<span class="tag caution">no gap bound</span>` : nothing}
    <span class="muted summary">${summary(scene)}</span>
    ${state.shown || state.compared ? backButton() : nothing}`;
}

function standingOf(shown) {
  const { version } = shown.run;
  if (Number(version) !== latestVersion()) return version ? "superseded" : "not published";
  return hasEnded(shown) ? "ended" : periodAt(shown, now()) < 0 ? "not begun" : "in force";
}

function summary({ shown, other, period, ties }) {
  if (!other) {
    const congested = ties.filter((tie) => tie.congested && !tie.breach).length;
    const known = ties.filter(({ tie }) => !tie.hidden).length;
    return `${congested} of ${known < ties.length ? "your " : ""}${count(known, "tie")} at their limit in this period`;
  }
  const matching = matchingPeriod(shown, other, period);
  if (matching < 0 || matching >= other.periods) return "The other does not cover this period";
  return `${whole(ties.reduce((sum, { movedMwh }) => sum + movedMwh, 0))} MWh differ over the periods that both have`;
}

const backButton = () =>
  html`<button @click=${() => update({ shown: null, compared: null, inspected: null, ...FOLLOW_THE_CLOCK })}>
    ${state.shown ? "Back to the latest version" : "Stop comparing"}</button>`;

/** Against a version, a what-if is always what "is", as when it is opened from the history. */
function compare(run, name) {
  const turned = run.version && name?.startsWith("run/");
  update(turned ? { shown: name, inspected: name, compared: nameOf(run) } : { compared: name });
}

function comparison(shown) {
  const evaluated = state.overview.whatIfs?.filter((run) => run.outcome === "OUTCOME_EVALUATED");
  const listed = [...state.versions, ...(evaluated ?? []), state.details.get(state.compared)?.run];
  const choices = new Map(listed.filter(Boolean).map((run) => [nameOf(run), run]));
  choices.delete(nameOf(shown.run));
  const option = ([name, run]) =>
    html`<option value=${name} .selected=${name === state.compared}>
      ${scheduleTitle(run)}${run.decided ? ` (${moment(run.decided)} UTC)` : ""}</option>`;
  return html`<label class="against">Compare with
    <select @change=${(event) => compare(shown.run, event.target.value || null)}>
      <option value="" .selected=${!state.compared}>nothing</option>
      ${[...choices].map(option)}
    </select></label>`;
}
