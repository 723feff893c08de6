// All that the page knows, and the one way to change it.

import { stamp } from "./clock.js";

export const state = {
  /** The login's holder, once known. */
  holder: null,
  /** Nothing sets this back: it takes a new page. */
  loggedOut: false,
  overview: null,
  health: null,
  /** What the latest version does not take into account, as GetChanges has it. */
  changes: null,
  /** When each was last read. */
  overviewAt: stamp(),
  healthAt: stamp(),
  changesAt: stamp(),
  /** The runs that committed the versions, newest first. */
  versions: [],
  /** The latest version, whose grid also gives the map its shape. */
  latest: null,
  /** Versions and runs in detail, by name: "version/7" or "run/ID". */
  details: new Map(),
  /** The ties' outages, as ListTieOutages has them. */
  outages: null,
  /** What stands in the way of the next runs, as GetReadiness has it. An area's page takes it from its bulletin. */
  readiness: null,
  readinessAt: null,

  // An area's own page has these instead of the overview, the versions and the outages.
  schedule: null,
  plan: null,
  /** The gateway cannot name the latest version, so those two are the ones in force under its standing vote. */
  cutOff: false,
  /** {version, plan} for an earlier version that the viewer has chosen. */
  earlier: null,
  /** The workers' answers, by question. */
  answers: new Map(),
  /** A worker's answer on the units' limits, once the files have changed. */
  unitLimits: null,
  /** The version for which the viewer has asked the area's own solver to go alone. */
  gainWanted: null,
  status: null,
  /** What has happened at the coordinator since a version: a Bulletin, with that `version` and any `objection`. */
  bulletin: null,
  bulletinAt: stamp(),
  /** {version, periods}: the shared limits that hold the area's ties. */
  reached: null,
  /** {run, text} for the last refused run. The text is there if the area's own files or solver failed in it. */
  failure: null,

  // What the viewer has chosen. Null follows the latest version, or the clock.
  shown: null,
  compared: null,
  inspected: null,
  /** The chosen period: its start where periods have times, since a roll renumbers them, and otherwise its number. */
  instantMs: null,
  period: null,
  area: null,
  tie: null,
  search: "",
  dialog: null,
};

export const updates = new EventTarget();

export function update(change = {}) {
  if (!state.loggedOut) Object.assign(state, change);
  updates.dispatchEvent(new Event("change"));
}

export const latestVersion = () => Number(state.overview?.latestVersion ?? 0);
