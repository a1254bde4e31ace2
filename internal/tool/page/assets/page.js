// Polls view.json, and draws it. Whatever is not current is greyed, under a notice that says why.

import { activityCard } from "./activity.js";
import { modelsCard, releasesCard } from "./models.js";
import { regionCard } from "./region.js";
import { tablesCard } from "./tables.js";
import { duration, html, plural, show } from "./write.js";
import { writersCard } from "./writers.js";

const pollEvery = 1000, timeout = 4000;
// Seconds. An answer takes two when an origin node hangs.
const oldAfter = 6;

const part = (id) => document.getElementById(id);
let view = {}, received;

async function poll() {
  let failure;
  try {
    const response = await fetch("view.json", { signal: AbortSignal.timeout(timeout) });
    view = await response.json();
    received = Date.now();
    failure = view.failure;
  } catch {
    failure = "this page's server does not answer: is it still running?";
  }
  setTimeout(poll, pollEvery);
  judge(failure);
  if (view.status) draw(view);
  if (view.script) import(`./${view.script}`);
}

function judge(failure) {
  const age = view.ago + (Date.now() - received) / 1000;
  const current = Boolean(view.status) && !failure && age < oldAfter;
  document.body.classList.toggle("old", !current);
  part("doubt").hidden = current || (!view.status && !failure);
  show(part("doubt"), [
    html("b", {}, view.status ? `What you see is ${duration(age)} old.` : "There is no status to show."),
    html("small", {}, failure ?? "The origin is slow to answer."),
  ]);
  const [kind, words] = current ? verdict(view.status.warnings) : ["gone", "State unknown"];
  part("verdict").className = `pill ${kind}`;
  part("verdict").textContent = words;
  document.title = `${words} · Freshet`;
}

const isCritical = (warning) => warning.severity === "SEVERITY_CRITICAL";

function verdict(warnings) {
  if (warnings.length === 0) return ["well", "All is well"];
  return warnings.some(isCritical) ? ["critical", plural(warnings.length, "problem")] : ["warning", plural(warnings.length, "warning")];
}

function draw({ status, writers, activity }) {
  part("cluster").textContent = status.cluster;
  show(part("warnings"), status.warnings.map((warning) =>
    html("li", { class: isCritical(warning) ? "critical" : "warning", "data-code": warning.code },
      html("b", {}, warning.subject, warning.model && `, model ${warning.model}`), html("span", {}, warning.text))));
  show(part("regions"), status.regions.map((region) => regionCard(region, view)));
  for (const [name, card] of [["models", modelsCard], ["releases", releasesCard]]) {
    part(name).hidden = !status[name]?.length;
    show(part(name), part(name).hidden ? [] : [card(status[name])]);
  }
  part("writers").hidden = !writers.lines;
  show(part("writers"), writers.lines ? [writersCard(writers)] : []);
  part("activity").hidden = !activity.lines;
  show(part("activity"), activity.lines ? [activityCard(activity)] : []);
  part("tables").hidden = status.tables.length === 0;
  show(part("tables"), [tablesCard(status.tables)]);
  show(part("origin"), [originCard(status)]);
}

function originCard({ origins, groups }) {
  const led = groups.filter((group) => group.leader).length;
  return html("section", { class: "card" },
    html("h2", {}, "Origin", html("span", { class: `pill ${led < groups.length ? "critical" : "well"}` }, `${led} of ${plural(groups.length, "group")} led`)),
    html("ul", { class: "nodes" }, origins.map((node) => {
      const leads = `leads ${plural(groups.filter((group) => group.leader === node.name).length, "group")}`;
      const [kind, state] = !node.up ? ["critical", "down"]
        : node.cutOffFrom.length ? ["warning", `${leads}, cut off from ${node.cutOffFrom.join(", ")}`] : ["well", leads];
      return html("li", { class: kind, "data-node": node.name }, html("b", {}, node.name), " ", state, html("small", {}, node.address));
    })));
}

poll();
