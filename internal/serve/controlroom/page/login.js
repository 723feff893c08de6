// The login that this tab holds, and those that it has given up but whose end no replica has confirmed yet.

/** A reload comes back within this time. */
const RELOAD_MS = 30_000;

/** Moves a link's login out of the address bar. */
export function takeLogin() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("login");
  if (linked) {
    sessionStorage.setItem("login", linked);
    history.replaceState(null, "", location.pathname);
  }
  if ((!linked && hasBeenAway()) || isGivenUp()) forgetLogin();
  sessionStorage.removeItem("left");
  return ownLogin();
}

/**
 * A login survives a reload, but not a visit elsewhere. A page of another group cannot reach this one's storage,
 * so after a log-out there the Back button would otherwise lead to live data.
 */
function hasBeenAway() {
  const left = sessionStorage.getItem("left");
  const reloaded = performance.getEntriesByType("navigation")[0]?.type === "reload";
  return left !== null && !(reloaded && Math.abs(Date.now() - left) < RELOAD_MS);
}

export const noteLeaving = () => sessionStorage.setItem("left", Date.now());
export const ownLogin = () => sessionStorage.getItem("login");
export const forgetLogin = () => sessionStorage.removeItem("login");

/** These outlast the tab, so that any later visit can end them, and none can use them. */
export const unendedLogins = () => JSON.parse(localStorage.getItem("unended") ?? "[]");
const setUnended = (logins) => localStorage.setItem("unended", JSON.stringify(logins));

export const isGivenUp = () => unendedLogins().includes(ownLogin());

export function giveUpLogin() {
  setUnended([...unendedLogins(), ownLogin()]);
  forgetLogin();
}

export const noteEnded = (login) => setUnended(unendedLogins().filter((each) => each !== login));
