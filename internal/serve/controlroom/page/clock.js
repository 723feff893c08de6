// The server's clock is the only clock. This browser's may be wrong or jump, and serves only as a stopwatch.

/** Data are stale once this old. A failover takes less. */
const STALE_MS = 5000;

let serverAheadMs = Number.NaN;

export function setClock(serverTime) {
  serverAheadMs = Date.parse(serverTime) - performance.now();
}

/** NaN until a replica has answered. */
export const now = () => performance.now() + serverAheadMs;

/** Notes when something was read. */
export const stamp = () => ({ atMs: now(), steadyMs: performance.now(), wallMs: Date.now() });

/** The steady clock may stand still while the computer sleeps, and the other may be set back. */
export const ageMs = ({ steadyMs, wallMs }) =>
  Math.max(performance.now() - steadyMs, Date.now() - wallMs);

export const isStale = (readAt) => ageMs(readAt) > STALE_MS;
