// All that the page knows, and the one way to change it.

/** Data are stale once this old. A failover takes less. */
const STALE_MS = 5000;

export const state = {
  /** The login's holder: undefined until known, and null once there is no login. */
  holder: undefined,
  logOutFailed: false,
  overview: null,
  health: null,
  /** When each was last read, by this browser's clock. */
  overviewAt: Date.now(),
  healthAt: Date.now(),
  /** The runs that committed the versions, newest first. */
  versions: [],
  /** The latest version, whose grid also gives the map its shape. */
  latest: null,
  /** Versions and runs in detail, by name: "version/7" or "run/ID". */
  details: new Map(),
  /** The ties' outages, as ListTieOutages has them. */
  outages: null,

  // An area's own page has these instead of the overview, the versions and the outages.
  schedule: null,
  plan: null,
  status: null,

  // What the viewer has chosen. Null follows the latest version, or the clock.
  shown: null,
  compared: null,
  inspected: null,
  period: null,
  area: null,
  tie: null,
  dialog: null,
};

export const changes = new EventTarget();

export function update(change = {}) {
  Object.assign(state, change);
  changes.dispatchEvent(new Event("change"));
}

export const isStale = (readAt) => Date.now() - readAt > STALE_MS;

/** The coordinator's time, which deadlines go by. This browser's own may be wrong. */
export const now = () =>
  Date.now() + (state.overview ? Date.parse(state.overview.now) - state.overviewAt : 0);

export const latestVersion = () => Number(state.overview?.latestVersion ?? 0);
