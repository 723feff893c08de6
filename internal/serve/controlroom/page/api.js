// Calls to the group that served the page, at whichever of its replicas answers.

const PATIENCE_MS = 2500;
/** A plan has every unit of an area, and may take long to arrive. */
const PLAN_PATIENCE_MS = 20_000;
const GREETING_MS = 30_000;

export class LoginEnded extends Error {}
/** A replica has said why it will not do what was asked. */
export class Rejected extends Error {}

/** When each replica was last greeted, by its URL. */
const replicas = new Map([[location.origin, 0]]);
let preferred = location.origin;

/** Moves a link's login out of the address bar. It then lasts as long as this tab. */
export function takeLogin() {
  const login = new URLSearchParams(location.hash.slice(1)).get("login");
  if (login) {
    sessionStorage.setItem("login", login);
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("login");
}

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

/** Makes a call that changes something. */
export async function act(method, request) {
  const reply = await callCoordinator(method, request);
  if (!reply) throw new Rejected("the coordinator no longer knows of this");
  return reply;
}

/** Tells a request and its copies from every other. */
export const randomId = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

export const describeLogin = () => ask("GET", "/login");

/** Keeps the login unless the group has ended it, or nobody could try again. */
export async function logOut() {
  try {
    await ask("DELETE", "/login");
  } catch (error) {
    if (!(error instanceof LoginEnded)) throw error;
  }
  sessionStorage.removeItem("login");
  location.reload();
}

async function ask(method, path, body) {
  for (const replica of new Set([preferred, ...replicas.keys()])) {
    const reply = await attempt(replica + path, method, body).catch(() => null);
    if (reply?.status === 401) throw new LoginEnded();
    if ([400, 403, 429].includes(reply?.status)) throw new Rejected(JSON.parse(reply.text).message);
    if (reply?.status === 200 || reply?.status === 404) {
      preferred = replica;
      return reply.status === 200 ? JSON.parse(reply.text || "{}") : null;
    }
  }
  throw new Error("no replica answers");
}

async function attempt(url, method, body) {
  const response = await fetch(url, {
    method,
    body,
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem("login")}`,
      "Content-Type": "application/json",
    },
    signal: AbortSignal.timeout(url.endsWith("/GetPlan") ? PLAN_PATIENCE_MS : PATIENCE_MS),
  });
  return { status: response.status, text: await response.text() };
}
