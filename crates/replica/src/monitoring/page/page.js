// Polls cluster.json and metrics once a second. Text from replicas is only ever set as text nodes.

const POLL_INTERVAL_MS = 1000;
const PLOT_SECONDS = 120;
const PLOT_AREA = { left: 62, right: 492, top: 12, bottom: 168 };

const samples = [];
let previousCounters;

const findElement = (id) => document.getElementById(id);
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
  const cell = createElement("td", { className }, progress.phase.replaceAll("_", " "));
  if (!is_ready && progress.total > 0) {
    cell.append(createElement("progress", { max: progress.total, value: progress.completed }));
  }
  if (!is_ready && progress.remaining_ms !== null) {
    cell.append(createElement("span", { className: "detail" }, `${Math.ceil(progress.remaining_ms / 1000)} s left`));
  }
  return cell;
}

function createReplicaRow(replica, index) {
  const nameCell = createElement("td", {}, `${index}`, replica.is_leader ? createElement("b", {}, " leader") : "");
  if (replica.error !== undefined) {
    const detail = createElement("span", { className: "detail" }, replica.error);
    return createElement("tr", {}, nameCell, createElement("td", { className: "error", colSpan: 5 }, "unreachable", detail));
  }
  const numberCells = [replica.view, replica.height, replica.stable_checkpoint].map((value) =>
    createElement("td", { className: "number" }, formatNumber(value)),
  );
  const rootCell = createElement("td", { className: "digest" }, replica.state_root?.slice(0, 16) ?? "–");
  return createElement("tr", {}, nameCell, createStateCell(replica), ...numberCells, rootCell);
}

function listAlarms(replica, index) {
  const texts = Object.entries(replica.alarms ?? {}).map(([kind, text]) => `${kind}: ${text}`);
  if (replica.equivocation_count > 0) {
    texts.push(`holds proof of conflicting signatures by ${replica.equivocation_count} replica(s)`);
  }
  return texts.map((text) => createElement("li", {}, `Replica ${index}, ${text}`));
}

function renderCluster({ cluster_id, local_index, quorum_size, replicas }) {
  const readyCount = replicas.filter((replica) => replica.is_ready).length;
  const spareCount = readyCount - quorum_size;
  const verdict = spareCount < 0 ? `Commits need ${quorum_size}.` : `Commits continue if ${spareCount} more stop.`;
  Object.assign(findElement("summary"), {
    textContent: `${readyCount} of ${replicas.length} replicas are ready. ${spareCount === 0 ? "None may stop." : verdict}`,
    className: readyCount === replicas.length ? "ok" : spareCount < 0 ? "error" : "warning",
  });
  findElement("source").textContent = `Cluster ${cluster_id.slice(0, 16)}, seen from replica ${local_index}`;
  findElement("replicas").replaceChildren(...replicas.map(createReplicaRow));
  findElement("alarms").replaceChildren(...replicas.flatMap(listAlarms));
}

function parseCounters(text) {
  const buckets = [...text.matchAll(/^heronfield_request_seconds_bucket\{le="([\d.e-]+)"\} (\d+)/gm)];
  return {
    seconds: performance.now() / 1000,
    operationCount: Number(text.match(/^heronfield_committed_operations_total (\d+)/m)[1]),
    buckets: buckets.map(([, bound, count]) => ({ boundMs: 1000 * bound, count: Number(count) })),
  };
}

// Interpolates within the histogram bucket, as Prometheus's histogram_quantile does.
function computeQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1).count;
  if (rank <= 0) return undefined;
  const index = buckets.findIndex(({ count }) => count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { boundMs: 0, count: 0 }, buckets[index]];
  return lower.boundMs + ((upper.boundMs - lower.boundMs) * (rank - lower.count)) / (upper.count - lower.count);
}

function recordSample(counters) {
  const previous = previousCounters;
  previousCounters = counters;
  if (previous === undefined || counters.operationCount < previous.operationCount) return;
  const buckets = counters.buckets.map(({ boundMs, count }, index) => ({ boundMs, count: count - previous.buckets[index].count }));
  const rate = (counters.operationCount - previous.operationCount) / (counters.seconds - previous.seconds);
  samples.push({ seconds: counters.seconds, rate, p50: computeQuantile(buckets, 0.5), p99: computeQuantile(buckets, 0.99) });
  while (samples[0].seconds < counters.seconds - PLOT_SECONDS) samples.shift();
}

function renderPlot(id, keys) {
  const { left, right, top, bottom } = PLOT_AREA;
  const maxValue = Math.max(1, ...samples.flatMap((sample) => keys.map((key) => sample[key] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const axisMax = Math.ceil(maxValue / magnitude) * magnitude;
  const computeX = (seconds) => right - ((right - left) * (samples.at(-1).seconds - seconds)) / PLOT_SECONDS;
  const computeY = (value) => bottom - ((bottom - top) * value) / axisMax;
  const gridLines = [0, axisMax / 2, axisMax].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: right, y1: computeY(value), y2: computeY(value) }),
    createSvgElement("text", { x: left - 6, y: computeY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const paths = keys.map((key, seriesIndex) => {
    const commands = samples.map((sample, index) => {
      if (sample[key] === undefined) return "";
      const point = `${computeX(sample.seconds)},${computeY(sample[key])}`;
      return samples[index - 1]?.[key] === undefined ? `M${point}h0` : `L${point}`;
    });
    return createSvgElement("path", { d: commands.join(""), class: `series-${seriesIndex}` });
  });
  const startLabel = createSvgElement("text", { x: left, y: bottom + 16 }, `${PLOT_SECONDS} s ago`);
  const endLabel = createSvgElement("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now");
  findElement(id).replaceChildren(...gridLines, startLabel, endLabel, ...paths);
}

function renderSamples() {
  const { rate, p50, p99 } = samples.at(-1) ?? {};
  findElement("rate").textContent = formatNumber(rate);
  findElement("p50").textContent = `p50 ${formatNumber(p50)}`;
  findElement("p99").textContent = `p99 ${formatNumber(p99)}`;
  renderPlot("rate-plot", ["rate"]);
  renderPlot("latency-plot", ["p50", "p99"]);
}

async function fetchPath(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(5 * POLL_INTERVAL_MS) });
  if (!response.ok) throw new Error(`${path}: HTTP ${response.status}`);
  return response;
}

async function refreshPage() {
  try {
    recordSample(parseCounters(await (await fetchPath("metrics")).text()));
    renderSamples();
    renderCluster(await (await fetchPath("cluster.json")).json());
  } catch (error) {
    previousCounters = undefined;
    const textContent = `This replica does not answer (${error.message}). The figures below are stale.`;
    Object.assign(findElement("summary"), { textContent, className: "error" });
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
