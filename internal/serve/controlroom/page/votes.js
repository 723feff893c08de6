// Standing votes, and the areas that a run went on without, in words.

import { now } from "./clock.js";
import { count, few, moment, shortClock, weekday } from "./words.js";

const versionsLeft = (vote, version) => Number(vote.lastVersion ?? 0) - Number(version);

export const stands = (vote, version) =>
  Boolean(vote) &&
  !vote.revoked &&
  versionsLeft(vote, version) > 0 &&
  !(Date.parse(vote.until) <= now());

/** Such as "lasts for 95 more versions, and covers until Sun 10 Jan 00:00 UTC". */
export function voteText(vote, version) {
  if (!stands(vote, version)) return vote.revoked ? "is revoked" : "has run out";
  const until = vote.until ? `, and covers until ${moment(vote.until)} UTC` : "";
  return `lasts for ${count(versionsLeft(vote, version), "more version")}${until}`;
}

/** Such as "for 95 more, to Sun 00:00". */
export function briefVoteText(vote, version) {
  if (!stands(vote, version)) return voteText(vote, version);
  const until = vote.until ? `, to ${weekday(vote.until)} ${shortClock(vote.until)}` : "";
  return `for ${versionsLeft(vote, version)} more${until}`;
}

/** Such as ["northmarch held", "dunmere absent"]. */
export const frozenAreas = (run, most) =>
  ["held", "absent"].filter((how) => run[how]).map((how) => `${few(run[how], most)} ${how}`);
