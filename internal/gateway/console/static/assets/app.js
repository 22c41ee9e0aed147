// The console's entry point: login, navigation and routing.
import { getToken, hasStatus, sendRequest, setToken } from "./api.js";
import { create, setChildren, updateChildren } from "./dom.js";
import { describeError } from "./errors.js";
import { createFleetPage } from "./fleet.js";
import { startFocusTracking } from "./focus.js";
import { createHealthLine, createStandbyLine } from "./health.js";
import { createLibraryPage } from "./library.js";
import { createOverviewPage, startRecording } from "./overview.js";
import { staleBanner } from "./polling.js";
import { createDelayPage } from "./delays.js";
import { createRiskPage } from "./risk.js";
import { createTrashPage } from "./trash.js";
import { createVideoPage } from "./video.js";

const labelBySection = { videos: "Library", trash: "Trash", overview: "Overview", fleet: "Fleet", risk: "At risk", delays: "Delays" };
const navigation = create("nav"), main = create("main");
let pageController = new AbortController();
/** Lasts from signing in to signing out. @type {AbortController | undefined} */
let session;

function startSession() {
  const controller = new AbortController();
  startRecording(controller.signal);
  setChildren(document.body,
    create("header", {}, createBrand(), navigation, create("button", { className: "quiet", onclick: signOut }, "Sign out")),
    create("div", "banners", createHealthLine(controller.signal), createStandbyLine(controller.signal), staleBanner), main);
  return controller;
}

/** Unlike an expired token, this also cancels the uploads. */
function signOut() {
  dispatchEvent(new Event("signout"));
  setToken("");
}

function createBrand() {
  return create("a", { className: "brand", href: "#/" }, create("img", { src: "/assets/logo.svg", alt: "" }), "vodstore");
}

function createLogin() {
  const input = create("input", { type: "password", name: "token", required: true, autofocus: true, autocomplete: "current-password" });
  const message = create("p", { className: "bad", role: "alert" });
  const form = create("form", "card login", createBrand(), create("label", {}, "API token", input), message, create("button", "primary", "Sign in"),
    create("small", "muted", "The token is in cluster.json, and in the api-tokens file of the credentials directory."));
  form.onsubmit = (event) => {
    event.preventDefault();
    const token = input.value.trim();
    sendRequest("/v1/health", {}, token).then(() => setToken(token), (error) => {
      // Any other response has passed the token check, and the console must open during an outage.
      if (hasStatus(error, 403) || hasStatus(error, 503)) setToken(token);
      message.textContent = describeError(error);
    });
  };
  return form;
}

function renderPage() {
  if (location.hash.startsWith("#token=")) {
    const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token") ?? "";
    history.replaceState(null, "", "#/");
    return setToken(token);
  }
  pageController.abort();
  pageController = new AbortController();
  if (!getToken()) {
    session?.abort();
    session = undefined;
    return setChildren(document.body, createLogin());
  }
  session ??= startSession();

  const { signal } = pageController;
  const [, section = "", name = ""] = location.hash.split("/");
  let page;
  if (section === "overview") page = createOverviewPage(signal);
  else if (section === "fleet") page = createFleetPage(name, signal);
  else if (section === "trash") page = createTrashPage(signal);
  else if (section === "delays") page = createDelayPage(name, signal);
  else if (section === "risk") page = createRiskPage(name, signal);
  else if (section === "videos" && name) page = createVideoPage(name, signal);
  else page = createLibraryPage(signal);

  updateChildren(navigation, ...Object.entries(labelBySection).map(([target, label]) =>
    create("a", { href: `#/${target}`, ariaCurrent: target === (section || "videos") ? "page" : null }, label)));
  setChildren(main, page);
  scrollTo(0, 0);
  document.title = `${page.querySelector("h1")?.textContent} · vodstore`;
}

startFocusTracking();
addEventListener("hashchange", renderPage);
addEventListener("tokenchange", renderPage);
renderPage();
