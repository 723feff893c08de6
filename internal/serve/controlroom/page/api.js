// Calls to the group that served the page, at whichever of its replicas answers.

import { noteEnded, ownLogin, unendedLogins } from "./login.js";

const PATIENCE_MS = 2500;
/** A plan, a file or a continent's schedule has megabytes, and may take long to read. */
const PLAN_PATIENCE_MS = 20_000;
const GREETING_MS = 30_000;

export class LoginEnded extends Error {}
/** A replica has said why it will not do what was asked. */
export class Rejected extends Error {}

/** When each replica was last greeted, by its URL. */
const replicas = new Map([[location.origin, 0]]);
let preferred = location.origin;

/** A replica that has seen the login can still report its health when it has lost its majority. */
export function meetReplica(url) {
  if (url && Date.now() - (replicas.get(url) ?? 0) > GREETING_MS) {
    replicas.set(url, Date.now());
    attempt(`${url}/login`, "GET").catch(() => null);
  }
}

/** Makes a service's calls. One resolves to null if what it asks for is not found. */
const caller =
  (service) =>
  (method, request = {}) =>
    ask("POST", `/tieline.v1.${service}/${method}`, JSON.stringify(request));

export const call = caller("ControlRoomService");
export const callCoordinator = caller("CoordinatorService");
export const callGateway = caller("GatewayService");
export const callExplanations = caller("ExplanationService");

/** Makes a call that changes something. */
export async function act(method, request) {
  const reply = await callCoordinator(method, request);
  if (!reply) throw new Rejected("the coordinator no longer knows of this");
  return reply;
}

/** Tells a request and its copies from every other. */
export const randomId = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

export const describeLogin = () => ask("GET", "/login");

/** Ends the logins that this browser has given up. It throws if no replica can record that. */
export async function endLogins() {
  for (const login of unendedLogins()) {
    await ask("DELETE", "/login", undefined, login).catch((error) => {
      if (!(error instanceof LoginEnded)) throw error;
    });
    noteEnded(login);
  }
}

async function ask(...request) {
  const { replica, found } = await firstReply(...request);
  preferred = replica;
  return found;
}

async function firstReply(method, path, body, login) {
  for (const replica of new Set([preferred, ...replicas.keys()])) {
    const reply = await attempt(replica + path, method, body, login).catch(() => null);
    if (reply?.status === 401) throw new LoginEnded();
    if ([400, 403, 429].includes(reply?.status)) throw new Rejected(JSON.parse(reply.text).message);
    if (reply?.status === 200 || reply?.status === 404) {
      return { replica, found: reply.status === 200 ? JSON.parse(reply.text || "{}") : null };
    }
  }
  throw new Error("no replica answers");
}

async function attempt(url, method, body, login = ownLogin()) {
  const response = await fetch(url, {
    method,
    body,
    headers: {
      Authorization: `Bearer ${login}`,
      "Content-Type": "application/json",
    },
    signal: AbortSignal.timeout(
      /\/Get(Plan|Changes|Explanation|Detail|Bulletin|Readiness|ReachedLimits)$/.test(url)
        ? PLAN_PATIENCE_MS
        : PATIENCE_MS,
    ),
  });
  return { status: response.status, text: await response.text() };
}
