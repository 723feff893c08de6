// The runs that are under way, and the one that the viewer is looking at.

import { cancelRun, startRun } from "./actions.js";
import { now } from "./clock.js";
import { TOLERANCE_MW } from "./detail.js";
import { mayAct } from "./dialog.js";
import { axis, line } from "./elements.js";
import { awayAreas, whyAway } from "./health.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { latestVersion, state, update } from "./state.js";
import { showTrace } from "./trace.js";
import {
  beside,
  count,
  duration,
  enumWord,
  few,
  person,
  reasonOf,
  rough,
  runKind,
  sentence,
  whole,
  withScenario,
} from "./words.js";

const STAGES = ["price", "fix", "settle", "confirm", "publish"];
/** A run is in danger once less than this share of its time is left. */
const LAST_SHARE = 0.2;
/** A mismatch of nothing has no place on a logarithmic axis. */
const FLOOR_MW = 0.01;

export function runs() {
  const open = state.overview?.openRuns ?? [];
  const publishing = open.filter((run) => !run.request.whatIf);
  const whatIfs = open.filter((run) => run.request.whatIf);
  const last = publishing.length ? null : lastEnded();
  const inspected = (state.inspected ? state.details.get(state.inspected) : last)?.run;
  return html`<section class="card runs" aria-label="Runs">
    <header><h3>Runs</h3><span class="muted">${open.length ? `${open.length} open` : "none open"}</span>${mayAct() ? startButtons() : nothing}</header>
    <div class="scroll">
      ${publishing.map(runView)}
      ${inspected?.id && !publishing.some((run) => run.id === inspected.id) ? runView(inspected) : nothing}
      ${whatIfs.length ? html`<ul class="rows">${whatIfs.map(whatIfRow)}</ul>` : nothing}
    </div>
  </section>`;
}

/** A refusal stays in view until a version is committed after it. */
function lastEnded() {
  const [run] = (state.overview?.refusals ?? [])
    .filter((each) => Number(each.latestVersion ?? 0) === latestVersion())
    .sort((a, b) => Date.parse(b.decided) - Date.parse(a.decided));
  return run ? { run } : state.latest;
}

const startButtons = () => html`
  <button @click=${() => startRun(false)}>Start a run…</button>
  <button @click=${() => startRun(true)}>What-if…</button>`;

const leftMs = (run) => Date.parse(run.deadline) - now();

function runView(run) {
  const { round = 0, mismatchMw = 0, history = [], solves = {} } = run.progress ?? {};
  const calls = Object.values(solves).reduce((sum, n) => sum + n, 0);
  return html`<article class=${run.outcome ? "over" : "live"} data-run=${run.id}>
    ${run.outcome ? outcome(run) : standing(run)}
    <p class="muted">
      Round ${round}${run.outcome ? "" : ` · ${count(calls, "solve")}${state.holder.area ? " of yours" : ""}`}${history.length ? ` · mismatch ${rough(mismatchMw < FLOOR_MW ? 0 : mismatchMw)} MW` : ""}
      ${Number.isFinite(run.gapBound) ? gap(run) : nothing}
    </p>
    ${run.held?.length ? html`<p class="caution">Held at their previous plans and flows: ${run.held.join(", ")}.</p>` : nothing}
    ${run.absent ? html`<p class="caution">Absent, at the flows of their standing votes: ${run.absent.join(", ")}.</p>` : nothing}
    ${Number.isFinite(run.frozenGapBound) ? html`<p class="muted">With those flows as they are, the gap is at most ${whole(Math.ceil(run.frozenGapBound))}.</p>` : nothing}
    ${run.noGapBound ? html`<p class="caution">There is no gap bound, because ${run.noGapBound}.</p>` : nothing}
    ${run.wideGap && !run.noGapBound ? html`<p class="caution">The gap bound is wider than the good-enough gap, so a cheaper schedule may exist.</p>` : nothing}
    ${history.length > 1 ? html`<line-chart .chart=${convergence(history)}></line-chart>` : nothing}
    ${run.outcome ? nothing : waitingFor(run)}
    ${(run.refusal ? [] : run.warnings)?.map((warning) => html`<p class="caution">${sentence(warning)}.</p>`)}
    <footer>
      <span class="muted">${beside("Started by ", person(run.submittedBy))}</span>
      <button class="link" @click=${() => showTrace(run)}>Trace</button>
      ${mayAct() && !run.outcome ? html`<button @click=${() => cancelRun(run)}>Cancel…</button>` : nothing}
    </footer>
  </article>`;
}

const gap = ({ gapBound }) =>
  html`· <abbr title="It costs at most this much more than the central optimum">gap</abbr> ≤ ${whole(Math.ceil(gapBound))}`;

const title = (run) => withScenario(sentence(runKind(run)), run);

function standing(run) {
  const share = leftMs(run) / (Date.parse(run.deadline) - Date.parse(run.submitted));
  const reached = STAGES.indexOf(enumWord(run.progress?.stage));
  const step = (stage, i) =>
    html`<li class=${i < reached ? "done" : ""} aria-current=${i === reached ? "step" : nothing}>${stage}</li>`;
  return html`
    <h4>${title(run)}
      <span class="left ${share < LAST_SHARE ? "short" : ""}">${duration(leftMs(run))} left</span></h4>
    <ol class="stages">${STAGES.map(step)}</ol>`;
}

function outcome(run) {
  const took = duration(Date.parse(run.decided) - Date.parse(run.submitted));
  if (run.outcome === "OUTCOME_REFUSED") {
    return html`<h4>${title(run)} <span class="refused">refused after ${took}</span></h4>
      <p>${sentence(reasonOf(run))}.</p>`;
  }
  return html`<h4>${title(run)}
    <span class="muted">${run.version ? `version ${run.version}` : "evaluated"} in ${took}</span></h4>`;
}

/** The areas that cannot answer come first: they are why a run stands still. */
function waitingFor({ progress }) {
  const names = progress?.waitingFor ?? [];
  const away = awayAreas().filter((name) => names.includes(name));
  const others = names.filter((name) => !away.includes(name));
  return html`<p class="waiting" title=${names.join(", ")}>
    ${names.length ? html`<span class="muted">Waiting for</span>` : nothing}
    ${away.length ? html`<b class="refused">${few(away, 3)} (${whyAway(away)})</b>` : nothing}
    ${few(others, 2)}
  </p>`;
}

function whatIfRow(run) {
  const { stage, round = 0 } = run.progress ?? {};
  const name = `run/${run.id}`;
  return html`<li><button class=${name === state.inspected ? "chosen" : ""}
      @click=${() => update({ inspected: name === state.inspected ? null : name })}>
    <span>${title(run)}</span>
    <span class="muted">${enumWord(stage)}${round ? `, ${count(round, "round")}` : ""}</span>
    <time>${duration(leftMs(run))} left</time>
  </button></li>`;
}

/** The widest mismatch on any tie after each round, against the tolerance that it must reach. */
function convergence(samples) {
  const history = samples.filter((sample) => !sample.branch); // Side branches repeat its rounds.
  const rounds = history.map((sample) => sample.round);
  const mismatches = history.map((sample) => Math.max(FLOOR_MW, sample.mismatchMw ?? 0));
  const ends = [0, ...rounds, Math.max(10, rounds.at(-1) + 1)];
  const decades = [0.01, 1, 100, 10_000];
  return {
    data: [ends, ends.map(() => TOLERANCE_MW), [null, ...mismatches, null]],
    options: {
      padding: [8, 10, 0, 0],
      scales: {
        x: { time: false },
        y: { distr: 3, range: (_, __, most) => [FLOOR_MW, Math.max(100, 2 * most)] },
      },
      series: [
        {},
        line("good", { width: 1, dash: [4, 3] }),
        line("flowing", { width: 1.75, points: { show: true, size: 3 } }),
      ],
      axes: [
        axis({ size: 20, incrs: [2, 5, 10, 20, 50, 100, 200, 500, 1000], grid: { show: false } }),
        axis({
          size: 56,
          splits: () => decades,
          filter: (_, all) => all,
          values: (_, all) => all.map((mw) => `${rough(mw)} MW`),
        }),
      ],
    },
  };
}
