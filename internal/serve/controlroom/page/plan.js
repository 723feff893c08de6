// An area's own plan for one version: its balance over the horizon, and its units and ties in one period.

import { periodAt } from "./detail.js";
import { axis, line } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { periodAxis, periodBars, periodMark, span } from "./periods.js";
import { now, state } from "./state.js";
import { count, whole } from "./words.js";

/** Less than this is a solver's rounding, and no shortage. */
const LEAST_SHORTAGE_MW = 0.005;
const sum = (values) => values.reduce((total, value) => total + value, 0);

/** Reads a Schedule and its GetPlanResponse, whose document is the one that `--out` writes. */
export function readPlan(area, schedule, { json, inputs }) {
  const plan = JSON.parse(
    new TextDecoder().decode(Uint8Array.from(atob(json), (c) => c.charCodeAt(0))),
  );
  const units = [
    ...Object.entries(plan.thermal ?? {}).map(([name, unit]) => ({ name, ...unit })),
    ...Object.entries(plan.renewable ?? {}).map(([name, mw]) => ({ name, mw })),
  ];
  // Without the inputs, which way a tie runs is not known, and so neither are exports and demand.
  const ties = Object.entries(plan.flows).map(([name, flowMw]) => {
    const tie = inputs?.brief.ties.find((each) => each.name === name);
    const [sign, neighbour] =
      tie?.fromArea === area ? [1, tie.toArea] : [tie ? -1 : Number.NaN, tie?.fromArea];
    return { name, neighbour, exportMw: flowMw.map((mw) => sign * mw) };
  });
  const periods = (units[0]?.mw ?? ties[0]?.exportMw ?? [0]).length;
  const series = (read) => Array.from({ length: periods }, (_, t) => read(t));
  const shortage = (mw) => series((t) => (mw?.[t] >= LEAST_SHORTAGE_MW ? mw[t] : 0));
  // An area's own solver lists no units, so its generation and demand are not known.
  const generationMw = series((t) =>
    units.length ? sum(units.map(({ mw }) => mw[t])) : Number.NaN,
  );
  const exportMw = series((t) => sum(ties.map((tie) => tie.exportMw[t])));
  const shedMw = shortage(plan.shed_mw);
  return {
    periods,
    periodMs: schedule.periodMinutes * 60_000,
    startMs: schedule.start ? Date.parse(schedule.start) : null,
    units,
    ties,
    generationMw,
    exportMw,
    shedMw,
    reserveShortMw: shortage(plan.reserve_short_mw),
    demandMw: series((t) => generationMw[t] - exportMw[t] + shedMw[t]),
  };
}

export function planView(plan) {
  const period = Math.min(
    plan.periods - 1,
    Math.max(0, state.period ?? periodAt(plan, now()) ?? 0),
  );
  const sheds = plan.shedMw.some(Boolean);
  const figure = (name, mw) =>
    html`<div><dt class="muted">${name}</dt><dd>${Number.isNaN(mw) ? "not known" : `${whole(mw)} MW`}</dd></div>`;
  return html`
    <section class="card plan" aria-label="Plan">
      <header><h2>Plan</h2><ul class="legend">
        <li class="limit">demand</li><li class="flowing">generation</li><li class="priced">net export</li>
        ${sheds ? html`<li class="shed">load shed</li>` : nothing}</ul></header>
      <dl>${figure("Demand", plan.demandMw[period])} ${figure("Generation", plan.generationMw[period])}
        ${figure("Net export", plan.exportMw[period])} ${figure("Load shed", plan.shedMw[period])}</dl>
      <line-chart .chart=${chart(plan, period, sheds)}></line-chart>
      ${periodBars(plan, period, plan.units.length ? plan.generationMw : plan.exportMw.map(Math.abs), "flowing")}
    </section>
    <div class="ties">${plan.units.length ? unitTable(plan, period) : nothing} ${tieTable(plan, period)}</div>`;
}

function chart(plan, period, sheds) {
  const paths = globalThis.uPlot.paths.stepped({ align: 1 });
  const shown = [plan.demandMw, plan.generationMw, plan.exportMw, plan.shedMw];
  const steps = shown.map((mw) =>
    [...mw, mw.at(-1)].map((value) => (Number.isNaN(value) ? null : value)),
  ); // A step needs a point at either end.
  return {
    key: [plan.startMs, period, sheds].join(),
    data: [[...steps[0].keys()], ...steps],
    options: {
      padding: [6, 32, 0, 0],
      scales: { x: { time: false } },
      hooks: { drawClear: [periodMark(period)] },
      series: [
        {},
        line("muted", { paths, width: 1.5, dash: [4, 3] }),
        line("flowing", { paths }),
        line("price", { paths }),
        line("bad", { paths, show: sheds }),
      ],
      axes: [periodAxis(plan), axis({ size: 56, values: (_, all) => all.map(whole) })],
    },
  };
}

const table = (
  label,
  headings,
  rows,
) => html`<section class="card table" aria-label=${label}><table>
  <thead><tr>${headings.map((heading) => html`<th>${heading}</th>`)}</tr></thead>
  <tbody>${rows.map((cells) => html`<tr>${cells.map((cell) => html`<td>${cell}</td>`)}</tr>`)}</tbody>
</table></section>`;

function unitTable({ units }, t) {
  const thermal = units.filter(({ on }) => on);
  const title = `Units: ${thermal.filter(({ on }) => on[t]).length} of ${thermal.length} thermal on`;
  const standing = (on) => (on ? (on[t] ? "on" : "off") : "renewable");
  const rows = units
    .toSorted((a, b) => b.mw[t] - a.mw[t])
    .map((unit) => [unit.name, standing(unit.on), whole(unit.mw[t]), whole(unit.reserve_mw?.[t])]);
  return table("Units", [title, "State", "MW", "Reserve MW"], rows);
}

const tieTable = ({ ties }, t) =>
  table(
    "Ties",
    ["Ties", "Neighbour", "Export MW"],
    ties.map((tie) => [tie.name, tie.neighbour, whole(tie.exportMw[t])]),
  );

/** A shortage in one sentence, or nothing if there is none. */
export function shortageText(plan, seriesMw) {
  const peakMw = Math.max(...seriesMw);
  if (!peakMw) return "";
  const mwh = (sum(seriesMw) * plan.periodMs) / 3_600_000;
  const worst = span(plan, seriesMw.indexOf(peakMw)).toLowerCase();
  const periods = count(seriesMw.filter(Boolean).length, "period");
  return `${whole(mwh)} MWh in ${periods}, and at most ${whole(peakMw)} MW (${worst}${plan.startMs === null ? "" : " UTC"})`;
}
