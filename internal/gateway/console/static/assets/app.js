// The console's entry point: login, navigation and routing.
import { getToken, hasStatus, sendRequest, setToken } from "./api.js";
import { create, setChildren } from "./dom.js";
import { describeError } from "./errors.js";
import { createFleetPage } from "./fleet.js";
import { createHealthLine } from "./health.js";
import { createLibraryPage } from "./library.js";
import { createOverviewPage, startRecording } from "./overview.js";
import { staleBanner } from "./polling.js";
import { createVideoPage } from "./video.js";

let pageController = new AbortController();
/** What lasts from signing in to signing out. @type {{controller: AbortController, healthLine: HTMLElement} | undefined} */
let session;

function startSession() {
  const controller = new AbortController();
  startRecording(controller.signal);
  return { controller, healthLine: createHealthLine(controller.signal) };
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
      if (hasStatus(error, 503)) setToken(token);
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
    session?.controller.abort();
    session = undefined;
    return setChildren(document.body, createLogin());
  }
  session ??= startSession();

  const { signal } = pageController;
  const [, section = "", name = ""] = location.hash.split("/");
  let page;
  if (section === "overview") page = createOverviewPage(signal);
  else if (section === "fleet") page = createFleetPage(name, signal);
  else if (section === "videos" && name) page = createVideoPage(name, signal);
  else page = createLibraryPage(signal);

  const links = [["videos", "Library"], ["overview", "Overview"], ["fleet", "Fleet"]].map(([target, label]) =>
    create("a", { href: `#/${target}`, ariaCurrent: target === (section || "videos") ? "page" : null }, label));
  setChildren(document.body,
    create("header", {}, createBrand(), create("nav", {}, ...links), create("button", { className: "quiet", onclick: () => setToken("") }, "Sign out")),
    create("div", "banners", session.healthLine, staleBanner),
    create("main", {}, page));
}

addEventListener("hashchange", renderPage);
addEventListener("tokenchange", renderPage);
renderPage();
