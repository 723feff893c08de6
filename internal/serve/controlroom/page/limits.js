// The limits that ties share, in one period.

import { breachedLimits } from "./changes.js";
import { sharedIn, TOLERANCE_MW } from "./detail.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { matches } from "./search.js";
import { state } from "./state.js";
import { price, whole } from "./words.js";

const weighed = ({ ties = [], netExports = [] }) =>
  [...ties, ...netExports].map(({ name }) => name);

/** Today's limits that the version breaks come first, then the dearest, then those with the least room. */
export function limitTable({ shown, other, period, inForce }) {
  if (other || !shown.run) return nothing;
  const breached = inForce
    ? breachedLimits(shown).filter(({ periods }) => periods.includes(period))
    : [];
  const limits = new Map(
    [...shown.limits, ...breached.map(({ limit }) => limit)].map((limit) => [limit.name, limit]),
  );
  const rows = [...limits.values()]
    .filter((limit) => !state.search || matches(limit.name, ...weighed(limit)))
    .map((limit) => {
      const { mw, limitMw } = sharedIn(shown, limit, period);
      const breach = breached.some(({ name }) => name === limit.name);
      return {
        name: limit.name,
        mw,
        limitMw,
        roomMw: limitMw - mw,
        perMwh: limit.perMwh?.[period],
        breach,
      };
    })
    .filter(({ roomMw }) => Number.isFinite(roomMw))
    .sort((a, b) => b.breach - a.breach || b.perMwh - a.perMwh || a.roomMw - b.roomMw);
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
  <td class=${limit.breach ? "breach" : binds(limit) ? "congested" : ""}>${whole(limit.roomMw)}</td>
  <td class="price">${price(limit.perMwh)}</td></tr>`;
