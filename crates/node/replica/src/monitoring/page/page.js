// Polls cluster.json and metrics about once a second. Text from replicas is only ever set as text nodes.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 10_000;
// Older figures are marked as stale, and no line joins samples that are further apart.
const MAX_AGE_SECONDS = 3.5;
// The blocks of this time after a stall hold its backlog and every retry of it.
const BACKLOG_SECONDS = 5;
const RECOVERED_PHASES = ["ready", "no_quorum", "no_commits", "clock_skewed", "not_voting", "not_executing"];
const PLOT_SECONDS = 120;
const PLOT_AREA = { left: 62, right: 492, top: 12, bottom: 168 };

const samples = [];
let previousCounters;
// The last cluster.json, with its time and the network's height.
let cluster;
// The network's greatest height, and when it was first seen unless that was the first poll.
let lastCommit;
let fetchError;

const readClock = () => Date.now() / 1000;
const sleepFor = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
const isRecent = (record) => record !== undefined && Math.abs(readClock() - record.seconds) < MAX_AGE_SECONDS;
const findElement = (id) => document.getElementById(id);
const formatPhase = ({ phase }) => phase.replaceAll("_", " ");
const formatNumber = (value) => value?.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 }) ?? "–";

function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

function createSvgElement(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.textContent = text;
  return element;
}

function createStateCell({ is_ready, progress }) {
  const className = is_ready ? "ok" : "warning";
  const cell = createElement("td", { className }, formatPhase(progress));
  if (!is_ready && progress.total > 0) {
    cell.append(createElement("progress", { max: progress.total, value: progress.completed }));
  }
  if (!is_ready && progress.remaining_ms !== null) {
    cell.append(createElement("span", { className: "detail" }, `${Math.ceil(progress.remaining_ms / 1000)} s left`));
  }
  return cell;
}

function createReplicaRow(replica) {
  const { index, is_leader, since_epoch, address } = replica;
  const role = is_leader ? createElement("b", {}, " leader") : cluster.observers.includes(replica) ? " observer" : "";
  const origin = since_epoch > 0 ? createElement("small", {}, `since epoch ${since_epoch}, at ${address}`) : "";
  const nameCell = createElement("td", {}, `${index}`, role, origin);
  if (replica.error !== undefined) {
    const detail = createElement("span", { className: "detail" }, replica.error);
    return createElement("tr", {}, nameCell, createElement("td", { className: "error", colSpan: 6 }, "unreachable", detail));
  }
  const numberCells = [replica.view, replica.height, replica.stable_checkpoint].map((value) =>
    createElement("td", { className: "number" }, formatNumber(value)),
  );
  const rootCell = createElement("td", { className: "digest" }, replica.state_root?.slice(0, 16) ?? "–");
  const row = createElement("tr", {}, nameCell, createStateCell(replica), ...numberCells, rootCell, createElement("td", {}, replica.version));
  // A narrow screen has no header row.
  document.querySelectorAll("th").forEach((header, index) => (row.cells[index].dataset.label = header.textContent));
  return row;
}

// A peer that is down or starting has no links, and its own row says so.
function listLostLinks(replica) {
  const isRunning = (index) => RECOVERED_PHASES.includes(cluster.replicas[index]?.progress?.phase);
  return isRunning(replica.index) ? replica.disconnected_peers.filter(isRunning) : [];
}

function listAlarms(replica) {
  const texts = Object.entries(replica.alarms ?? {}).map(([kind, text]) => `${kind}: ${text}`);
  if (replica.equivocation_count > 0) {
    texts.push(`holds proof of conflicting signatures by ${replica.equivocation_count} replica(s)`);
  }
  const lostLinks = listLostLinks(replica);
  if (lostLinks.length > 0) texts.push(`has no link to ${lostLinks.join(", ")}: blocked, cut or overloaded`);
  return texts.map((text) => createElement("li", {}, `Replica ${replica.index}, ${text}`));
}

// Counts the reachable voters that are not ready, by their own reports.
function describePhases(replicas) {
  const phases = replicas.filter((replica) => replica.is_ready === false).map(({ progress }) => formatPhase(progress));
  const counts = [...new Set(phases)].map((phase) => `${phases.filter((other) => other === phase).length} “${phase}”`);
  return counts.length > 0 ? ` Not ready: ${counts.join(", ")}.` : "";
}

// Returns the summary's class and text while fewer than a quorum are ready.
function summarizeMissingQuorum({ quorum_size, local_index, replicas }) {
  const reachable = replicas.filter((replica) => replica.error === undefined);
  const peers = replicas.filter(({ index }) => index !== local_index);
  const unreachablePeerCount = peers.filter((peer) => peer.error !== undefined).length;
  // The replicas that do not answer could commit by themselves.
  if (unreachablePeerCount >= quorum_size) {
    return ["error", `This replica reaches ${peers.length - unreachablePeerCount} of its ${peers.length} peers. It is cut off or they are down, so the cluster's state is unknown.`];
  }
  const lostCount = reachable.filter((replica) => "voting_record_lost" in replica.alarms).length;
  if (replicas.length - lostCount < quorum_size) {
    return ["error", `${lostCount} of ${replicas.length} replicas have lost their voting records. Commits need an original disk or a view reset.`];
  }
  // One that is starting needs only a quorum to become ready.
  const isVoter = ({ alarms, progress }) => !("voting_record_lost" in alarms) && !["stopping", "clock_skewed"].includes(progress.phase);
  const voterCount = reachable.filter(isVoter).length;
  const missingCount = quorum_size - voterCount;
  const count = `${voterCount} of ${replicas.length} replicas are reachable and can vote. Commits need ${quorum_size}.`;
  if (missingCount > 0) return ["error", `${count} The quorum returns with ${missingCount} more.`];
  // Readiness demands more than a commit does, so only the height shows whether blocks commit.
  if (isRecent(lastCommit)) return ["warning", `Commits continue. ${count}${describePhases(replicas)}`];
  const stall = reachable.some(({ progress }) => progress.phase === "no_commits") ? "Nothing commits. " : "";
  return ["error", `${stall}${count}${describePhases(replicas)}`];
}

// Returns the summary's class and text.
function summarizeCluster(view) {
  const { quorum_size, replicas, observers, retirement } = view;
  if (retirement) return ["warning", retirement];
  const countReady = (members) => members.filter((member) => member.is_ready).length;
  const spareCount = countReady(replicas) - quorum_size;
  if (spareCount < 0) return summarizeMissingQuorum(view);
  const count = `${countReady(replicas)} of ${replicas.length} replicas are ready`;
  const isHealthy = [...replicas, ...observers].every((member) => member.is_ready && listAlarms(member).length === 0);
  let margin = `Commits continue if ${spareCount} more stop${spareCount === 1 ? "s" : ""}.`;
  if (spareCount === 0) margin = "None may stop.";
  else if (replicas.flatMap(listLostLinks).length > 0) margin = "Links between them are down, so a further stop may end the commits.";
  const observerCount = observers.length > 0 ? ` ${countReady(observers)} of ${observers.length} observers are ready.` : "";
  return [isHealthy ? "ok" : "warning", `${count}. ${margin}${observerCount}`];
}

function renderSummary([className, textContent]) {
  const summary = findElement("summary");
  summary.className = className;
  // A screen reader announces every assignment.
  if (summary.textContent !== textContent) summary.textContent = textContent;
}

function recordCluster(view) {
  // Of the f+1 highest reports, one is honest.
  const heights = view.replicas.flatMap((replica) => replica.height ?? []).sort((first, second) => second - first);
  const height = heights.slice(0, view.replicas.length - view.quorum_size + 1).at(-1);
  cluster = { ...view, seconds: readClock(), height };
  if (height > (lastCommit?.height ?? -1)) lastCommit = { height, seconds: lastCommit ? cluster.seconds : 0 };
}

function renderCluster() {
  const { cluster_id, local_index, epoch, epoch_fingerprint, retirement } = cluster;
  const members = [...cluster.replicas, ...cluster.observers];
  document.body.className = retirement ? "retired" : "";
  renderSummary(summarizeCluster(cluster));
  findElement("source").textContent =
    `Cluster ${cluster_id.slice(0, 16)}, epoch ${epoch} (fingerprint ${epoch_fingerprint.slice(0, 16)}), seen from replica ${local_index}`;
  findElement("replicas").replaceChildren(...members.map(createReplicaRow));
  findElement("alarms").replaceChildren(...members.flatMap(listAlarms));
}

function renderStaleness() {
  if (fetchError === undefined && (cluster === undefined || isRecent(cluster))) return;
  const cause = fetchError ? ` (${fetchError.message})` : "";
  const age = cluster ? ` The figures below are stale: ${Math.round(readClock() - cluster.seconds)} s old.` : "";
  renderSummary(["error", `This replica does not answer${cause}.${age}`]);
  document.body.classList.add("stale");
  for (const { cells } of findElement("replicas").rows) {
    cells[0].querySelector("b")?.remove();
    Object.assign(cells[1], { className: "", textContent: "unknown" });
  }
}

function parseCounters(text) {
  const readMetric = (name) => Number(text.match(new RegExp(`^heronfield_${name} (.+)`, "m"))[1]);
  const hasRecovered = RECOVERED_PHASES.includes(text.match(/^heronfield_phase\{phase="(\w+)"\}/m)?.[1]);
  return {
    seconds: readClock(),
    startTime: readMetric("start_time_seconds"),
    // What a replica commits while it catches up is earlier load. A resumed one calls itself ready meanwhile.
    isCurrent: hasRecovered && isRecent(cluster) && readMetric("committed_height") >= cluster.height,
    height: readMetric("committed_height"),
    steadySeconds: readMetric("steady_seconds"),
    operationCount: readMetric("committed_operations_total"),
  };
}

function recordSample(counters) {
  const previous = previousCounters;
  previousCounters = counters;
  if (!isRecent(previous) || counters.startTime !== previous.startTime) return;
  const hasBacklog = counters.height !== previous.height && counters.steadySeconds < BACKLOG_SECONDS + counters.seconds - previous.seconds;
  const isLoad = previous.isCurrent && counters.isCurrent && !hasBacklog;
  const rate = isLoad ? (counters.operationCount - previous.operationCount) / (counters.seconds - previous.seconds) : undefined;
  const [p50, p99] = [cluster.latency.p50_ms ?? undefined, cluster.latency.p99_ms ?? undefined];
  samples.push({ startSeconds: previous.seconds, seconds: counters.seconds, rate, p50, p99 });
}

function renderPlot(id, keys, now) {
  const { left, right, top, bottom } = PLOT_AREA;
  const maxValue = Math.max(1, ...samples.flatMap((sample) => keys.map((key) => sample[key] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const axisMax = Math.ceil(maxValue / magnitude) * magnitude;
  const computeX = (seconds) => right - ((right - left) * (now - seconds)) / PLOT_SECONDS;
  const computeY = (value) => bottom - ((bottom - top) * value) / axisMax;
  const gridLines = [0, axisMax / 2, axisMax].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: right, y1: computeY(value), y2: computeY(value) }),
    createSvgElement("text", { x: left - 6, y: computeY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const paths = keys.map((key, seriesIndex) => {
    const commands = samples.map((sample, index) => {
      if (sample[key] === undefined) return "";
      const point = `${computeX(sample.seconds)},${computeY(sample[key])}`;
      const previous = samples[index - 1];
      return previous?.[key] !== undefined && previous.seconds === sample.startSeconds ? `L${point}` : `M${point}h0`;
    });
    return createSvgElement("path", { d: commands.join(""), class: `series-${seriesIndex}` });
  });
  const startLabel = createSvgElement("text", { x: left, y: bottom + 16 }, `${PLOT_SECONDS} s ago`);
  const endLabel = createSvgElement("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now");
  findElement(id).replaceChildren(...gridLines, startLabel, endLabel, ...paths);
}

function renderSamples() {
  const now = readClock();
  while (samples[0]?.seconds < now - PLOT_SECONDS) samples.shift();
  const { rate, p50, p99 } = fetchError === undefined && isRecent(samples.at(-1)) ? samples.at(-1) : {};
  findElement("rate").textContent = formatNumber(rate);
  findElement("p50").textContent = `p50 ${formatNumber(p50)}`;
  findElement("p99").textContent = `p99 ${formatNumber(p99)}`;
  renderPlot("rate-plot", ["rate"], now);
  renderPlot("latency-plot", ["p50", "p99"], now);
}

async function fetchPath(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path}: HTTP ${response.status}`);
  return response;
}

// The two requests alternate, so a replica that keeps up has reached the height of the last cluster.json.
async function refreshPage() {
  const intervalEnd = sleepFor(POLL_INTERVAL_MS);
  try {
    recordCluster(await (await fetchPath("cluster.json")).json());
    fetchError = undefined;
    renderCluster();
    await sleepFor(POLL_INTERVAL_MS / 2);
    recordSample(parseCounters(await (await fetchPath("metrics")).text()));
  } catch (error) {
    [fetchError, previousCounters] = [error, undefined];
  }
  intervalEnd.then(refreshPage);
}

refreshPage();
// Independent of the requests, which hang while the replica is paused or cut off.
setInterval(() => {
  renderStaleness();
  renderSamples();
}, POLL_INTERVAL_MS / 4);
