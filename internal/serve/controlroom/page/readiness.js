// Whether the next runs will work. The coordinator's leader works that out, for both pages, `status` and the metrics.

import { call } from "./api.js";
import { ageMs, stamp } from "./clock.js";
import { html } from "./lib/lit-html/lit-html.js";
import { state, update } from "./state.js";
import { beside, when } from "./words.js";

/** After so long without an answer, the page no longer vouches for the last. */
const LASTS_MS = 10_000;

export async function readReadiness() {
  update({ readiness: await call("GetReadiness"), readinessAt: stamp() });
}

const FATES = {
  CAUSE_REJECTED: "rejected",
  CAUSE_DECLINED: "declined",
  CAUSE_UNFIT_FILE: "refused",
  CAUSE_NO_EQUIVALENT: "refused",
  CAUSE_AWAY: "held up",
};
const SLOTS = { KIND_DAY_AHEAD: "day-ahead", KIND_INTRADAY: "intraday" };
const UNKNOWN = { level: "weak", text: "Readiness for the next run is not known", unsure: true };

function inWords({ obstacle: { cause, run: { kind, opensUnixMs } = {}, area }, reason }) {
  if (/^CAUSE_(UNCHECKED|SILENT)$/.test(cause)) return { ...UNKNOWN, reason, area };
  if (cause === "CAUSE_ENDED")
    return { level: "bad", text: "The horizon has ended", reason, cause };
  const which = kind ? `${SLOTS[kind]} run of ${when(Number(opensUnixMs))}` : "next run";
  const text = `The ${which} would be ${FATES[cause]}`;
  return { level: kind ? "weak" : "bad", text, reason, area, cause };
}

/** Each is {level, text, reason, area, cause}. Those that stop a run now come first, and doubts last. */
export function obstacles() {
  if (!state.readiness || ageMs(state.readinessAt) > LASTS_MS) return [UNKNOWN];
  const rank = ({ level, unsure }) => (level === "bad" ? 0 : unsure ? 2 : 1);
  return (state.readiness.findings ?? []).map(inWords).sort((a, b) => rank(a) - rank(b));
}

export const obstacleView = ({ level, text, reason }) =>
  html`<p class=${level === "bad" ? "refused" : "weak"}>${text}${beside(": ", reason)}</p>`;

/** What OUTDATED may promise. */
export function nextRunAdvice() {
  const first = obstacles().find(({ level, unsure }) => level === "bad" || unsure);
  return first ? `${first.text}: see Health.` : "The next run takes it into account.";
}
