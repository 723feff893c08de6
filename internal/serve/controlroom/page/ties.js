// The ties of one period as a table, and one tie over the horizon.

import { along, hasEndPrices, routeOf, signOf, TOLERANCE_MW, touches } from "./detail.js";
import { axis, colour, line } from "./elements.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { choiceOf, periodAxis, periodMark, span, tick } from "./periods.js";
import { isSearching, tieMatches } from "./search.js";
import { state, update } from "./state.js";
import { BREACHES, cents, nameOf, price, prices, scheduleTitle, signed, whole } from "./words.js";

/** The viewer's own first, then the fullest, or those with the largest change in any period. Only the chosen area's, if any. */
function ranked({ ties, other }) {
  const size = ({ largestMw, loading, breach }) =>
    breach ? 1000 : (other ? largestMw : Math.round(100 * loading)) || 0;
  const own = ({ tie }) => touches(tie, state.holder?.area);
  return ties
    .filter(
      ({ tie }) => !tie.hidden && tieMatches(tie) && (!state.area || touches(tie, state.area)),
    )
    .sort(
      (a, b) => own(b) - own(a) || size(b) - size(a) || Math.abs(b.flowMw) - Math.abs(a.flowMw),
    );
}

const charted = (scene) =>
  scene.ties.find(({ tie }) => tie.name === state.tie && !tie.hidden) ?? ranked(scene)[0];

export function tieTable(scene) {
  const physical = scene.shown.ties.some((tie) => tie.reactance);
  const priceTitles = hasEndPrices(scene.shown) ? ["End prices", "Zone"] : ["Price", "Spread"];
  const titles = scene.other
    ? ["Was", "Is", "Change", "Price was", "Price is", "Largest change", "MWh moved"]
    : ["MW", ...(physical ? ["Physical"] : []), "Limit", "Loading", ...priceTitles];
  const chosen = charted(scene);
  return html`<section class="card table" aria-label="Ties"><table class=${scene.other ? "compared" : nothing}>
    <thead><tr>
      <th>${state.area ? `Ties of ${state.area}` : "Ties"}</th>
      ${titles.map((title) => html`<th>${title}</th>`)}
    </tr></thead>
    <tbody>${ranked(scene).map((each) => row(scene.shown, each, each === chosen, physical))}</tbody>
  </table></section>`;
}

function row(shown, each, chosen, physical) {
  const { tie, was } = each;
  const choose = () => update({ tie: tie.name });
  return html`<tr class=${chosen ? "chosen" : ""} data-tie=${tie.name} @click=${choose}>
    <td title=${tie.name}><button class="plain">${routeOf(each)}</button>
      <span class="muted">${distinction(tie)}</span></td>
    ${was ? [changeCells(each, signOf(each)), horizonCells(shown, each)] : flowCells(each, physical)}
  </tr>`;
}

/** Its kind, what its name says besides its ends, and its loss. */
function distinction({ name, kind, fromArea, toArea, lossFactor }) {
  const rest = name.replace(`${fromArea}-${toArea}-`, "");
  const loss = lossFactor ? `, ${Number((100 * lossFactor).toPrecision(3))}% loss` : "";
  return `${kind === "KIND_HVDC" ? "HVDC" : "AC"} ${rest}${loss}`;
}

const priceText = (standing, sign) => prices(along(sign, standing.prices), " → ");

/** The flow that the areas' dispatch would really cause, along the scheduled one. */
const physicalCell = (each) =>
  html`<td class="physical" title=${each.tie.reactance ? nothing : "This tie has no reactance, so it is a scheduled exchange"}>${whole(signOf(each) * each.physicalMw)}</td>`;

/** Only a tie that counts as at its limit reads 99% or more. */
function loadingText({ out, loading, congested, breach }) {
  if (breach || out) return BREACHES[breach] ?? "out";
  if (Number.isNaN(loading)) return "not known";
  return `${whole(Math.min(100 * loading, congested ? Number.POSITIVE_INFINITY : 98))}%`;
}

const flowCells = (each, physical) => html`
  <td class="flow">${whole(Math.abs(each.flowMw))}</td>
  ${physical ? physicalCell(each) : nothing}
  <td class="muted">${whole(each.limitMw)}</td>
  <td class=${each.breach ? "breach" : each.congested ? "congested" : ""}>
    ${loadingText(each)}<progress value=${each.loading || 0}></progress>
  </td>
  <td class="price" title=${exported(each)}>${priceText(each, signOf(each))}</td>
  ${each.tie.endPrices ? agreementCell(each) : html`<td class="price">${spreadText(each, signOf(each))}</td>`}`;

/** A difference has no more decimals than the prices. */
const spreadText = ({ spread, middle }, sign) =>
  Math.abs(middle) >= 1 ? cents(sign * spread) : price(sign * spread);

/** The figures of the exports, which go by the tie's own direction. */
const exported = (each) =>
  each.prices.length
    ? `Halfway: ${price(each.middle)}. Spread (${each.tie.toArea} less ${each.tie.fromArea}): ${spreadText(each, 1)}.`
    : nothing;

const AGREED =
  "The prices at this tie’s ends are within 5% of each other, and so are those at every tie of its zone";

const agreementCell = ({ agreed }) =>
  html`<td class="muted" title=${agreed ? AGREED : nothing}>${agreed ? "agrees" : nothing}</td>`;

const changeCells = (each, sign) => html`
  <td class="muted">${whole(sign * each.was.flowMw)}</td>
  <td class="flow">${whole(sign * each.flowMw)}</td>
  <td class="changed">${signed(sign * each.mw)}</td>
  <td class="muted">${priceText(each.was, sign)}</td>
  <td class="price">${priceText(each, sign)}</td>`;

function horizonCells(shown, { largestMw, largestIn, movedMwh }) {
  const time = html`<button class="link" @click=${() => update(choiceOf(shown, largestIn))}
    >${shown.startMs === null ? "in period " : ""}${tick(shown, largestIn)}</button>`;
  return html`<td><b>${whole(largestMw)}</b> ${largestMw < TOLERANCE_MW ? nothing : time}</td>
    <td>${whole(movedMwh)}</td>`;
}

export function tieChart(scene) {
  const chosen = charted(scene);
  if (!chosen) {
    const hidden = scene.ties.some(({ tie }) => tie.hidden);
    const text = hidden ? "You are shown only your own ties." : `${state.area} has no ties.`;
    return html`<section class="card empty">${isSearching() ? "No tie matches the search." : text}</section>`;
  }
  const { tie, was } = chosen;
  return html`<section class="card chart" aria-label="One tie">
    <header>
      <h3 title=${tie.name}>${routeOf(chosen)} <span class="muted">${distinction(tie)}</span></h3>
      <ul class="legend">
        <li class="flowing">MW</li>
        ${was ? html`<li class="changed">${scheduleTitle(scene.other.run)}</li>` : nothing}
        <li class="limit">limits</li>
        ${was || !tie.price.length ? nothing : html`<li class="priced">prices</li>`}
      </ul>
    </header>
    <line-chart .chart=${chart(scene, tie, signOf(chosen))}></line-chart>
  </section>`;
}

const drawnLimit = ({ out, limitMw }, mw) => (out ? 0 : Number.isNaN(limitMw) ? Number.NaN : mw);

function chart({ shown, other, horizon, period }, tie, sign) {
  const row = horizon[0].findIndex((each) => each.tie.name === tie.name);
  // A step needs a point at either end, so the last period is given twice.
  const times = Array.from({ length: shown.periods + 1 }, (_, t) => t);
  const series = (read) =>
    times
      .map((t) => Math.min(t, shown.periods - 1))
      .map((t) => read(horizon[t][row], t))
      .map((value) => (Number.isFinite(value) ? value : null));
  const data = [
    times,
    series((each, t) => drawnLimit(each, sign * tie.limitMw[t])),
    series((each, t) => drawnLimit(each, -sign * tie.reverseLimitMw[t])),
    ...[0, 1].map((end) => series((each) => (other ? Number.NaN : each.prices.at(-end)))),
    series((each) => sign * each.was?.flowMw),
    series((each) => sign * each.flowMw),
  ];
  const priced = [...data[3], ...data[4]].some((value) => value !== null);
  return {
    key: [nameOf(shown.run), period, priced].join(),
    data,
    describe: (t) => {
      const each = horizon[t]?.[row];
      return each
        ? `${span(shown, t)}: ${whole(sign * each.flowMw)} MW at ${priceText(each, sign)}`
        : "";
    },
    options: look(shown, period, priced),
  };
}

function look(shown, period, priced) {
  const paths = globalThis.uPlot.paths.stepped({ align: 1 });
  const limit = line("muted", { paths, width: 1, dash: [4, 3] });
  const endPrice = line("price", { paths, scale: "price", width: 1 });
  const labels = (format) => (_, values) => values.map(format);
  return {
    padding: [6, priced ? 0 : 32, 0, 0],
    scales: { x: { time: false } },
    hooks: { drawClear: [periodMark(period)] },
    bands: [
      { series: [3, 4], fill: colour("spread") },
      { series: [4, 3], fill: colour("spread") },
    ],
    series: [
      {},
      limit,
      limit,
      endPrice,
      endPrice,
      line("changed", { paths, width: 1.5 }),
      line("flowing", { paths }),
    ],
    axes: [
      periodAxis(shown),
      axis({ size: 48, space: 26, values: labels(whole) }),
      axis({
        show: priced,
        scale: "price",
        side: 1,
        size: 46,
        space: 26,
        stroke: colour("price"),
        grid: { show: false },
        values: labels(String),
      }),
    ],
  };
}
