// The limits that ties share, in one period.

import { netExportMw, TOLERANCE_MW } from "./detail.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { matches } from "./search.js";
import { state } from "./state.js";
import { price, whole } from "./words.js";

/** A limit's series is one number, or one for each period. */
const at = (series, t) => series[series.length > 1 ? t : 0];

/** It is NaN if it depends on a tie that the viewer is not shown. */
function weightedSumMw({ ties = [], netExports = [] }, flowsMw, exportsMw, t) {
  const total = (weights, mw) =>
    weights.reduce((sum, { name, series }) => sum + at(series, t) * (mw.get(name) ?? 0), 0);
  return total(ties, flowsMw) + total(netExports, exportsMw);
}

const weighed = ({ ties = [], netExports = [] }) =>
  [...ties, ...netExports].map(({ name }) => name);

/** The dearest first, then those with the least room. */
export function limitTable({ shown, other, ties, period }) {
  if (other || !shown.run) return nothing;
  const flowsMw = new Map(ties.map(({ tie, flowMw }) => [tie.name, flowMw]));
  const exportsMw = new Map(shown.areas.map((area) => [area, netExportMw(area, ties)]));
  const rows = shown.limits
    .filter((limit) => !state.search || matches(limit.name, ...weighed(limit)))
    .map((limit) => {
      const [mw, limitMw] = [
        weightedSumMw(limit, flowsMw, exportsMw, period),
        at(limit.limitMw, period),
      ];
      return { name: limit.name, mw, limitMw, roomMw: limitMw - mw, perMwh: limit.perMwh[period] };
    })
    .filter(({ mw }) => !Number.isNaN(mw))
    .sort((a, b) => b.perMwh - a.perMwh || a.roomMw - b.roomMw);
  if (!rows.length) return nothing;
  return html`<section class="card table limits" aria-label="Shared limits"><table>
    <thead><tr><th>Shared limits: ${rows.filter(binds).length} of ${rows.length} reached</th>
      <th>MW</th><th>Limit</th><th>Room</th><th>Shadow price</th></tr></thead>
    <tbody>${rows.map(row)}</tbody>
  </table></section>`;
}

const binds = ({ roomMw, perMwh }) => roomMw <= TOLERANCE_MW || perMwh > 0;

const row = (limit) => html`<tr><td>${limit.name}</td>
  <td class="flow">${whole(limit.mw)}</td><td class="muted">${whole(limit.limitMw)}</td>
  <td class=${binds(limit) ? "congested" : ""}>${whole(limit.roomMw)}</td>
  <td class="price">${price(limit.perMwh)}</td></tr>`;
