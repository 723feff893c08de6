// What an area's page knows from the coordinator. Its gateway asks for it, and the rest of the page does not wait.

import { callGateway } from "./api.js";
import { changesOf } from "./changes.js";
import { stamp } from "./clock.js";
import { state, update } from "./state.js";

/** By the numbers of Run.Refusal, since no text crosses the border. `who` is the area at fault. */
const REASONS = {
  1: (who, own) => `The deadline passed${own ? ` while it waited for ${who}` : ""}`,
  2: () => "The areas found no flows that all of them can meet",
  4: (_, own) => `${own ? "Your area’s" : "Some of its"} files could not be used`,
  5: (who) => `It failed in ${who}`,
  6: () => "The coordinator failed, or was restored from a backup",
  7: () => "Another run had moved the horizon on",
  8: (_, own) => `${own ? "Your area’s" : "Some"} files were not yet confirmed after a restore`,
  12: (who) => `It was declined by ${who}`,
  15: (who) => `The release in ${who} cannot work with the others`,
};
const CANCELLED = 3;

export const bulletinOf = (version) =>
  (state.bulletin?.version === Number(version) && state.bulletin) || {};

export async function readBulletin() {
  if (!state.schedule) return;
  const version = Number(state.schedule.version ?? 0);
  const { bulletin, findings } = await callGateway("GetBulletin", { version });
  if (bulletin.superseded || version !== Number(state.schedule.version ?? 0)) return;
  update({ bulletin: { ...bulletin, version }, bulletinAt: stamp() });
  if (!bulletin.obstaclesUnknown) update({ readiness: { findings }, readinessAt: stamp() });
}

export async function readReached(version) {
  if (!version || state.reached?.version === version) return;
  const found = await callGateway("GetReachedLimits", { version });
  update({ reached: { version, periods: found?.limits.periods ?? [] } });
}

/** {reached, hidden} for one period, or nothing if the coordinator has not said. */
export const reachedIn = (version, period) =>
  state.reached?.version === version ? state.reached.periods[period] : undefined;

/** The runs that have been refused since a version, newest first, as the gateway and the coordinator each know them. One that was cancelled is no fault. */
export function refusedSince(version) {
  const runs = new Map();
  for (const { run, submittedUnixMs, refusal, ownCause } of bulletinOf(version).refusedRuns ?? []) {
    const reason = REASONS[refusal]?.(ownCause ? "your area" : "another area", ownCause);
    runs.set(run, { run, received: Number(submittedUnixMs), reason, refusal });
  }
  for (const own of changesOf(version).refusedRuns ?? []) {
    runs.set(own.run, { ...own, ...runs.get(own.run) });
  }
  return [...runs.values()]
    .filter(({ refusal }) => refusal !== CANCELLED)
    .sort((a, b) => (a.run < b.run ? 1 : -1));
}
