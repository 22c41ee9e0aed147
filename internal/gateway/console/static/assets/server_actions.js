// The controls of one storage node: drain and maintenance.
import { getJson, hasStatus, sendJson, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, showNotice } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const maintenanceHours = { "15 minutes": 0.25, "1 hour": 1, "4 hours": 4, "1 day": 24, "7 days": 168 };

/** @param {string} name */
function formatNodePath(name) {
  return `/v1/nodes/${encodeURIComponent(name)}`;
}

/** @param {Api.DrainAssessment} assessment */
function describeDrainRisk({ risk, remaining_nodes: remainingCount }) {
  if (risk === "uploads") return `Uploads will stop and the drain cannot finish: only ${remainingCount} other servers accept fragments, and each video needs 12.`;
  return risk === "zones" ? "Videos will no longer survive the outage of a zone: too few servers remain in this one." : "";
}

/** Asks again if the gateway finds a greater risk than the confirmed one. @param {string} name */
async function confirmAndDrain(name) {
  const path = `${formatNodePath(name)}/drain`, selection = location.hash;
  for (let preface = ""; ; preface = "The fleet has changed meanwhile. ") {
    /** @type {Api.DrainAssessment} */
    const assessment = await getJson(path);
    if (location.hash !== selection) return;
    const warning = describeDrainRisk(assessment);
    const question = `${preface}Move every fragment off ${name}? While it is up, it serves reads until they have moved.`;
    if (!(await askConfirmation(question, "Drain", { details: warning && create("p", "notice bad", warning) }))) return;
    try {
      await sendRequest(`${path}?accepted_risk=${assessment.risk}`, { method: "POST" });
      return showNotice(`Draining ${name}.`);
    } catch (error) {
      if (!hasStatus(error, 409)) throw error;
    }
  }
}

/** @param {string} name */
async function undrainNode(name) {
  await sendRequest(`${formatNodePath(name)}/drain`, { method: "DELETE" });
  showNotice(`${name} accepts fragments again whenever it is up.`);
}

/** Returns a menu whose value is the path of the node or of its zone. @param {Api.Node} node */
function createScopeMenu({ name, zone }) {
  return create("select", { name: "scope" }, create("option", { value: formatNodePath(name) }, name),
    zone && create("option", { value: `/v1/zones/${encodeURIComponent(zone)}` }, `all of zone ${zone}`));
}

/** @param {Api.Node} node */
async function confirmAndStartMaintenance(node) {
  const scope = createScopeMenu(node);
  const duration = create("select", { name: "duration" }, ...Object.entries(maintenanceHours).map(([label, hours]) => create("option", { value: String(3600 * hours), selected: hours === 1 }, label)));
  const details = create("div", "fields", create("label", {}, "Servers", scope), create("label", {}, "Ends after", duration));
  const question = "Start maintenance? While a server in maintenance is down, its fragments are not rebuilt.";
  if (!(await askConfirmation(question, "Start", { details, className: "primary" }))) return;
  /** @type {{nodes: Api.Node[]}} */
  const fleet = await getJson("/v1/nodes");
  const shortened = fleet.nodes.filter(({ name, zone, maintenance_until: end }) =>
    (scope.selectedIndex === 0 ? name === node.name : zone === node.zone) && Date.parse(end ?? "") > Date.now() + 1000 * Number(duration.value));
  const names = shortened.map(({ name, maintenance_until: end }) => `${name} (until ${formatTime(end ?? "")})`).join(", ");
  if (names && !(await askConfirmation(`Shorten the maintenance of ${names} to ${duration.selectedOptions[0].text}?`, "Shorten"))) return;
  const query = new URLSearchParams({ accepted_ends: [...new Set(shortened.map(({ maintenance_until: end }) => end))].join(",") });
  /** @type {{nodes: string[], until: string}} */
  const { nodes, until } = await (await sendJson("PUT", `${scope.value}/maintenance?${query}`, { duration_seconds: Number(duration.value) })).json();
  showNotice(`${formatCount(nodes.length, "server")} in maintenance until ${formatTime(until)}.`);
}

/** @param {Api.Node} node */
async function confirmAndEndMaintenance(node) {
  const scope = createScopeMenu(node), question = "End maintenance? The fragments of a server that is still down will be rebuilt.";
  if (!(await askConfirmation(question, "End", { details: create("label", {}, "Servers", scope), className: "primary" }))) return;
  await sendRequest(`${scope.value}/maintenance`, { method: "DELETE" });
  showNotice(`Ended the maintenance of ${scope.selectedOptions[0].text}.`);
}

/** @param {Api.Node} node */
export function createServerActions(node) {
  return create("div", "actions",
    node.maintenance_until ? createButton("End maintenance", () => confirmAndEndMaintenance(node)) : createButton("Start maintenance", () => confirmAndStartMaintenance(node)),
    node.state === "draining" || node.state === "drained" ? createButton("Undrain", () => undrainNode(node.name)) : createButton("Drain", () => confirmAndDrain(node.name), "danger"),
    node.maintenance_until && createButton("Extend", () => confirmAndStartMaintenance(node)));
}
