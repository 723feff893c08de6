// Numbers, times and runs in words. A time is in UTC, with the browser's local time beside it where there is room.

import { now } from "./clock.js";

const NONE = "–";

const inDigits = (options) => {
  const format = new Intl.NumberFormat("en", options);
  return (x) =>
    Number.isFinite(x) ? format.format(x).replace("-", "−").replaceAll(",", "\u202f") : NONE;
};

export const whole = inDigits({ maximumFractionDigits: 0, signDisplay: "negative" });
export const signed = inDigits({ maximumFractionDigits: 0, signDisplay: "exceptZero" });
export const rough = inDigits({ maximumSignificantDigits: 2, signDisplay: "negative" });
export const cents = inDigits({
  minimumFractionDigits: 2,
  maximumFractionDigits: 2,
  signDisplay: "negative",
});
/** Prices come in any currency, so a small one gets more decimals than a cent's. */
export const price = inDigits({
  minimumFractionDigits: 2,
  maximumFractionDigits: 2,
  minimumSignificantDigits: 3,
  maximumSignificantDigits: 3,
  roundingPriority: "morePrecision",
  signDisplay: "negative",
});

/** The price at each end of a tie, or the one that a version without end prices has. */
export const prices = (ends, join) =>
  ends.some(Number.isFinite) ? [...new Set(ends.map(price))].join(join) : NONE;

/** A shortage is never rounded to nothing. */
export const amount = (x) => (x < 10 ? rough(x) : whole(x));

export const count = (n, noun) => `${n} ${noun}${n === 1 ? "" : "s"}`;
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);
/** STAGE_PRICE is "price". */
export const enumWord = (name = "") => name.replace(/^[A-Z]+_/, "").toLowerCase();

export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const shortClock = (time) => clock(time).replace(/:00$/, "");

const dayParts = { weekday: "short", day: "numeric", month: "short", timeZone: "UTC" };
const days = new Intl.DateTimeFormat("en-GB", dayParts);
const yearOf = (time) => new Date(time).getUTCFullYear();

/** Such as "Fri 8 Jan", with the year unless it is this one. */
export const day = (time) =>
  days.format(new Date(time)) + (yearOf(time) === yearOf(now()) ? "" : ` ${yearOf(time)}`);

export const weekday = (time) => days.formatToParts(new Date(time))[0].value;

/** Every time has its day: a horizon spans several, and a page stays open over midnight. */
export const moment = (time) => `${day(time)} ${shortClock(time)}`;

const localClocks = new Intl.DateTimeFormat("en-GB", {
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
});
const localDays = new Intl.DateTimeFormat("en-GB", { weekday: "short" });

/** Such as "15:30 CET", with the weekday if it is not that of UTC. Empty where local time is UTC. */
export function local(time) {
  const date = new Date(time);
  if (!date.getTimezoneOffset()) return "";
  const otherDay = date.getDay() === date.getUTCDay() ? "" : `${localDays.format(date)} `;
  return otherDay + localClocks.format(date);
}

/** The same without the name of the zone. */
export const localClock = (time) => local(time).replace(/ \S+$/, "");

/** A text between two others, or nothing at all if it is empty. */
export const beside = (before, text, after = "") => (text ? before + text + after : "");

/** Such as "Fri 8 Jan 14:30 UTC (15:30 CET)". */
export const when = (time) => `${moment(time)} UTC${beside(" (", local(time), ")")}`;

export function duration(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  if (ms > 0 && ms < 1000) return "under 1 s";
  if (s < 60) return `${s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${String(s % 60).padStart(2, "0")} s`;
  return `${Math.floor(s / 3600)} h ${Math.floor((s % 3600) / 60)} min`;
}

/** The first few of a list. */
export const few = (names, most) =>
  names.length > most + 1
    ? `${names.slice(0, most).join(", ")} and ${names.length - most} more`
    : names.join(", ");

/** How the latest version breaks a tie's present limits. */
export const BREACHES = { out: "now out", over: "over limit" };

export const slotKind = (slot) => (slot.kind === "KIND_INTRADAY" ? "intraday" : "day-ahead");

export function runKind({ request, slot }) {
  if (!request) return "restored from the areas";
  if (request.whatIf) return "what-if";
  if (slot) return slotKind(slot);
  return request.fromPeriod ? "intraday" : "day-ahead";
}

export const withScenario = (text, run) =>
  [text, run.request?.scenario].filter(Boolean).join(" · ");

/** A party's own keys have their role for a name, which need not be said twice. */
export const person = (who = "") => who.replace(/^(\w+) \1$/, "$1");

export const reasonOf = ({ reason = "", cancelledBy }) =>
  reason.replace("--allow-hold", "“Go on around an area”") +
  beside(" by ", reason.endsWith("cancelled") && person(cancelledBy));

/** What a run is called once it has a schedule. */
export const scheduleTitle = (run) =>
  run.version ? `Version ${run.version}` : withScenario("What-if", run);

/** The name under which state.details has it. */
export const nameOf = (run) => (run.version ? `version/${run.version}` : `run/${run.id}`);
