// A run round by round, as `tieline trace` prints it.

import { callCoordinator } from "./api.js";
import { close, show } from "./dialog.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { failed } from "./shell.js";
import { state, update } from "./state.js";
import { enumWord, rough, whole } from "./words.js";

/** Each column's heading, the field of a sample that it shows, and how. */
const COLUMNS = [
  ["Round", "round", whole],
  ["Branch", "branch", whole],
  ["Seconds", "elapsedS", (seconds) => seconds.toFixed(1)],
  ["Stage", "stage", enumWord],
  ["Task", "task", String],
  ["Mismatch MW", "mismatchMw", (mw) => mw.toFixed(2)],
  ["Primal residual", "primalResidual", rough],
  ["Dual residual", "dualResidual", rough],
  ["Gap", "gapBound", whole],
  ["Waited for", "waitedFor", String],
];

export function showTrace(run) {
  const content = { title: `Trace of run ${run.id}`, traced: run.id };
  content.view = () =>
    html`${table(content.trace)}<footer><button @click=${close}>Close</button></footer>`;
  show(content);
  readTrace().catch(failed);
}

/** Reads the trace that is shown, until its run has an outcome. */
export async function readTrace() {
  const content = state.dialog;
  if (!content?.traced || content.trace?.run?.outcome) return;
  content.trace = (await callCoordinator("GetTrace", { run: content.traced })) ?? {};
  update();
}

function table(trace) {
  if (!trace?.samples) return html`<p>${trace ? "No round is on record." : "Loading…"}</p>`;
  const { samples, thinned, redacted } = trace;
  const columns = COLUMNS.filter(([, field]) => samples.some((sample) => sample[field]));
  const cell = (value, format) => html`<td>${value === undefined ? "–" : format(value)}</td>`;
  return html`<div class="scroll trace" tabindex="0"><table>
      <thead><tr>${columns.map(([heading]) => html`<th>${heading}</th>`)}</tr></thead>
      <tbody>${samples.map((sample) => html`<tr>${columns.map(([, field, format]) => cell(sample[field], format))}</tr>`)}</tbody>
    </table></div>
    ${thinned ? html`<p class="muted">Only some of this long run’s rounds have been kept.</p>` : nothing}
    ${redacted ? html`<p class="muted">An area is shown no residuals, gaps or other areas’ names.</p>` : nothing}`;
}
