// An area's own plan for one version: its balance over the horizon, and its units and ties in one period.

import { limitOf, scheduled } from "./detail.js";
import { axis, line } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { periodAxis, periodBars, periodMark, shownPeriod, span, stretches } from "./periods.js";
import { matches } from "./search.js";
import { table } from "./table.js";
import { amount, whole } from "./words.js";

/** Less than this is a solver's rounding, and no shortage. */
const LEAST_SHORTAGE_MW = 0.005;
const sum = (values) => values.reduce((total, value) => total + value, 0);

/** A Schedule's horizon, which is known even if its plan is lost. */
export const horizonOf = ({ flows, periodMinutes, start }) => ({
  periods: flows?.[0].mw?.length ?? 0,
  periodMs: periodMinutes * 60_000,
  startMs: start ? Date.parse(start) : null,
});

const PYPSA_OUTPUT = /^(generators|storage_units|stores|links)\/(.+)\/(?:p|p_dispatch)$/s;

/** What can have an outage in a PyPSA network, as units. Their sum is not its generation. */
const pypsaComponents = (series) =>
  Object.entries(series).flatMap(([key, outputMw]) => {
    const [, kind, name] = key.match(PYPSA_OUTPUT) ?? [];
    if (!kind) return [];
    const [on, storedMw] = ["status", "p_store"].map((each) => series[`${kind}/${name}/${each}`]);
    return {
      name,
      kind,
      on: on?.map(Math.round),
      mw: outputMw.map((mw, t) => mw - (storedMw?.[t] ?? 0)),
    };
  });

/** Reads a Schedule and its GetPlanResponse, whose document is the one that `--out` writes. */
export function readPlan(area, schedule, { json, inputs }) {
  const plan = JSON.parse(
    new TextDecoder().decode(Uint8Array.from(atob(json), (c) => c.charCodeAt(0))),
  );
  const units = [
    ...Object.entries(plan.thermal ?? {}).map(([name, unit]) => ({
      name,
      kind: "thermal",
      ...unit,
    })),
    ...Object.entries(plan.renewable ?? {}).map(([name, mw]) => ({ name, kind: "renewable", mw })),
    ...Object.entries(plan.storage ?? {}).map(([name, store]) => ({
      name,
      kind: "storage",
      ...store,
      mw: store.discharge_mw.map((mw, t) => mw - store.charge_mw[t]),
    })),
  ].map((unit) => ({ ...unit, mw: scheduled(unit.mw, schedule.unscheduled) }));
  const fromPeriod = inputs?.brief.fromPeriod ?? 0;
  // Without the inputs, which way a tie runs is not known, and so neither are exports and demand.
  const ties = Object.entries(plan.flows).map(([name, flowMw]) => {
    const tie = inputs?.brief.ties.find((each) => each.name === name);
    const [sign, neighbour] =
      tie?.fromArea === area ? [1, tie.toArea] : [tie ? -1 : Number.NaN, tie?.fromArea];
    const lossMw = flowMw.map((mw) => ((tie?.lossFactor ?? 0) * Math.abs(mw)) / 2);
    const { fromPerMwh, toPerMwh } =
      schedule.flows?.find((flow) => flow.tie === name)?.prices ?? {};
    const ends = sign > 0 ? [fromPerMwh, toPerMwh] : [toPerMwh, fromPerMwh];
    return {
      name,
      neighbour,
      lossMw,
      exportMw: scheduled(flowMw, schedule.unscheduled).map((mw) => sign * mw),
      limitMw: (t) => tie && limitOf({ fromPeriod }, { ...tie, flowMw }, t),
      /** The area's own, and its neighbour's. */
      prices: (t) => ends.map((series) => Number(tie && series?.[t])),
    };
  });
  const periods = (units[0]?.mw ?? ties[0]?.exportMw ?? [0]).length;
  const series = (read) => Array.from({ length: periods }, (_, t) => read(t));
  const shortage = (mw) => series((t) => (mw?.[t] >= LEAST_SHORTAGE_MW ? mw[t] : 0));
  // An area's own solver lists no units, so its generation and demand are not known.
  const generationMw = series((t) =>
    units.length ? sum(units.map(({ mw }) => mw[t])) : Number.NaN,
  );
  const exportMw = series((t) => sum(ties.map((tie) => tie.exportMw[t])));
  const lossMw = series((t) => sum(ties.map((tie) => tie.lossMw[t])));
  const tellsShedding = !plan.series || "x-shedding" in plan;
  const unmeasured = Object.entries(plan["x-shedding"] ?? {}).filter(([, mw]) => !mw);
  const mayShed = (t) =>
    !tellsShedding || unmeasured.some(([name]) => plan.series[name]?.[t] >= LEAST_SHORTAGE_MW);
  const shedMw = shortage(plan.shed_mw ?? plan["x-shed_mw"]).map(
    (mw, t) => mw || (mayShed(t) ? Number.NaN : 0),
  );
  return {
    version: Number(schedule.version),
    keptFrom: Number(inputs?.brief.backToVersion ?? inputs?.brief.baseVersion ?? 0),
    ...horizonOf(schedule),
    periods,
    fromPeriod,
    unscheduled: schedule.unscheduled ?? [],
    scenario: inputs?.brief.scenario,
    units,
    components: pypsaComponents(plan.series ?? {}),
    ties,
    /** With the limits that its run had. */
    briefedTies: inputs?.brief.ties ?? [],
    generationMw,
    exportMw,
    shedMw,
    reserveShortMw: shortage(plan.reserve_short_mw),
    overloadMw: shortage(plan.overload_mw),
    demandMw: series((t) => generationMw[t] - exportMw[t] - lossMw[t] + shedMw[t]),
  };
}

export function planView(plan) {
  const period = shownPeriod(plan);
  const sheds = plan.shedMw.some(Boolean);
  const figure = (name, mw) =>
    html`<div><dt class="muted">${name}</dt><dd>${Number.isNaN(mw) ? "not known" : `${whole(mw)} MW`}</dd></div>`;
  return html`
    <div class="figures">
      <dl>${figure("Demand", plan.demandMw[period])} ${figure("Generation", plan.generationMw[period])}
        ${figure("Net export", plan.exportMw[period])} ${figure("Load shed", plan.shedMw[period])}</dl>
      <ul class="legend">
        <li class="limit">demand</li><li class="flowing">generation</li><li class="priced">net export</li>
        ${sheds ? html`<li class="shed">load shed</li>` : nothing}</ul>
    </div>
    <line-chart .chart=${chart(plan, period, sheds)}></line-chart>
    ${periodBars(plan, period, plan.units.length ? plan.generationMw : plan.exportMw.map(Math.abs), "flowing")}`;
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
    describe: (t) =>
      t < plan.periods
        ? `${span(plan, t)}: demand ${whole(plan.demandMw[t])}, generation ${whole(plan.generationMw[t])}, net export ${whole(plan.exportMw[t])} MW`
        : "",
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

/** A store is in use even if it only holds reserve, or if its charging and discharging cancel. */
export const usedMw = ({ mw, charge_mw, discharge_mw, reserve_mw }, t) =>
  charge_mw ? Math.max(charge_mw[t], discharge_mw[t] + reserve_mw[t]) : Math.abs(mw[t]);

/** A renewable unit and a store have no `on`. */
export const runsWhileOut = (unit, t, outages) =>
  (unit.on?.[t] ?? usedMw(unit, t) >= LEAST_SHORTAGE_MW) && isOut(unit, t, outages);

/**
 * A PyPSA store takes its inflow while it is out, and nothing else in the open periods of the `planned` outages, which its
 * run had. A kept period may have been planned without them, so more than that is taken for charging.
 */
export function takesInflow({ fromPeriod }, unit, t, planned = []) {
  if (unit.kind !== "stores" || unit.mw[t] >= 0 || !isOut(unit, t, planned)) return false;
  const inflowsMw = unit.mw.map((mw, k) => (k >= fromPeriod && isOut(unit, k, planned) ? -mw : 0));
  return -unit.mw[t] < Math.max(...inflowsMw) + LEAST_SHORTAGE_MW;
}

export const isOut = ({ name }, t, outages) =>
  outages.some(
    ({ unit, fromPeriod = 0, untilPeriod }) => unit === name && fromPeriod <= t && t < untilPeriod,
  );

export function unitTable({ units }, t, outages) {
  const thermal = units.filter(({ on }) => on);
  const title = `Units: ${thermal.filter(({ on }) => on[t]).length} of ${thermal.length} thermal on`;
  const breaks = (unit) => Number(Boolean(runsWhileOut(unit, t, outages)));
  const standing = (unit) => {
    if (breaks(unit)) return html`<b class="refused">on, but out of service</b>`;
    if (isOut(unit, t, outages)) return "out of service";
    if (unit.level_mwh) return `store, ending at ${whole(unit.level_mwh[t])} MWh`;
    return unit.on ? (unit.on[t] ? "on" : "off") : "renewable";
  };
  return table(
    "Units",
    [title, "State", "MW", "Reserve MW"],
    units
      .filter(({ name }) => matches(name))
      .sort((a, b) => breaks(b) - breaks(a) || b.mw[t] - a.mw[t]),
    (unit) => [unit.name, standing(unit), whole(unit.mw[t]), whole(unit.reserve_mw?.[t])],
  );
}

/** A shortage in some of a plan's periods, beginning with the first that is short. Empty if none is. */
export function shortageText(plan, seriesMw, among, mostSpans) {
  const periods = among.filter((t) => seriesMw[t]);
  if (!periods.length) return "";
  const mw = periods.map((t) => seriesMw[t]);
  const mwh = (sum(mw) * plan.periodMs) / 3_600_000;
  return `${stretches(plan, periods, mostSpans)} (${amount(mwh)} MWh, and at most ${amount(Math.max(...mw))} MW)`;
}
