// Renders /status.json. Data reaches the document only as text nodes and numeric attributes.
'use strict';

const REFRESH_MILLIS = 2000;
const CHART = {width: 540, height: 190, left: 48, right: 532, top: 8, bottom: 168};
const NUMBER_FORMAT = new Intl.NumberFormat('en', {maximumSignificantDigits: 3, notation: 'compact'});

const findElement = id => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) {
    element.className = className;
  }
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function createRow(hasProblem, values) {
  const cells = values.map(value => createElement('td', '', value?.toLocaleString('en') ?? '–'));
  return createElement('tr', hasProblem ? 'problem' : '', ...cells);
}

function formatBytes(count) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${(count / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find(factor => factor * magnitude >= value);
}

// `series` maps each label to a key of the samples. A null value leaves a gap.
function drawChart(id, samples, series, scale) {
  if (samples.length === 0) {
    findElement(id).replaceChildren('No samples yet.');
    return;
  }
  const keys = Object.values(series);
  const maximum = roundUpAxis(Math.max(1, ...samples.flatMap(sample => keys.map(key => sample[key] * scale))));
  const end = samples.at(-1).epochMillis;
  const start = Math.min(samples[0].epochMillis, end - 60000);
  const toX = millis => CHART.left + (CHART.right - CHART.left) * (millis - start) / (end - start);
  const toY = value => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;
  const chart = createShape('svg', {viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: 'img'});
  for (const value of [0, 0.25, 0.5, 0.75, 1].map(fraction => fraction * maximum)) {
    chart.append(
        createShape('line', {x1: CHART.left, x2: CHART.right, y1: toY(value), y2: toY(value)}),
        createShape('text', {x: CHART.left - 6, y: toY(value) + 4, 'text-anchor': 'end'}, NUMBER_FORMAT.format(value)));
  }
  for (const [millis, anchor] of [[start, 'start'], [(start + end) / 2, 'middle'], [end, 'end']]) {
    chart.append(createShape('text', {x: toX(millis), y: CHART.height - 4, 'text-anchor': anchor},
        new Date(millis).toLocaleTimeString('en-GB')));
  }
  const legend = Object.entries(series).map(([label, key], seriesIndex) => {
    const steps = samples.map((sample, index) => sample[key] === null ? '' :
        `${(samples[index - 1]?.[key] ?? null) === null ? 'M' : 'L'}${toX(sample.epochMillis)} ${toY(sample[key] * scale)}h0`);
    chart.append(createShape('path', {d: steps.join(''), class: `series-${seriesIndex}`}));
    const latest = samples.at(-1)[key];
    return createElement('span', 'legend', createElement('span', `series-${seriesIndex}`, '● '),
        `${label} ${latest === null ? '–' : NUMBER_FORMAT.format(latest * scale)}`);
  });
  findElement(id).replaceChildren(chart, ...legend.flatMap(entry => [entry, ' ']));
}

function showSummary(text, hasProblem) {
  findElement('summary').textContent = text;
  findElement('summary').className = hasProblem ? 'problem' : '';
}

function renderStatus(status) {
  const liveIds = status.nodes.filter(node => node.isUp).map(node => node.id);
  const ledCount = status.shards.filter(shard => shard.leader !== null).length;
  const warnings = status.nodes.filter(node => node.shortage)
      .map(node => `Node ${node.id} is ${node.shortage}: its shards refuse writes that add data.`)
      .concat(status.problem ? [`Not ready: ${status.problem}.`] : []);
  findElement('identity').textContent = `cluster ${status.clusterId}, as node ${status.nodeId} sees it`;
  showSummary(
      [`${liveIds.length} of ${status.nodes.length} nodes up, ${ledCount} of ${status.shards.length} shards with a leader.`, ...warnings].join(' '),
      warnings.length > 0 || liveIds.length < status.nodes.length || ledCount < status.shards.length);
  findElement('resources').textContent = `Client connections: ${status.clientCount}. ` +
      `State: ${formatBytes(status.stateHeapBytes)} of ${formatBytes(status.maxStateBytes)}. ` +
      `Spare disk: ${formatBytes(status.spareDiskBytes)}.`;
  drawChart('rates', status.history, {requests: 'requests', reads: 'reads', deliveries: 'deliveries', refusals: 'refusals'}, 1);
  drawChart('latencies', status.history, {'commit p50': 'commitMedian', 'commit p99': 'commitP99', 'WAL sync p99': 'syncP99'}, 1000);
  findElement('stuck').hidden = status.stuckKeys.length === 0;
  findElement('stuck-keys').replaceChildren(...status.stuckKeys.map(key => createElement('li', '', key)));
  findElement('nodes').replaceChildren(...status.nodes.map(node => createRow(!node.isUp || node.shortage, [
    String(node.id), node.address, node.zone,
    [node.isUp ? 'up' : 'down', node.isDraining && 'draining', node.shortage].filter(Boolean).join(', '),
    node.replicaCount, node.leaderCount])));
  findElement('shards').replaceChildren(...status.shards.map(({statistics, ...shard}) => createRow(shard.leader === null, [
    String(shard.id), String(shard.leader ?? 'none'),
    shard.replicas.map(id => liveIds.includes(id) ? id : `${id} (down)`).join(', '), shard.term, shard.role?.toLowerCase(),
    statistics?.objectCount, statistics && formatBytes(statistics.stateBytes), statistics?.bufferedValueCount,
    statistics?.heldDeliveryCount, statistics?.sessionCount])));
}

async function refreshStatus() {
  try {
    const response = await fetch('status.json');
    if (!response.ok) {
      throw new Error((await response.text()).trim());
    }
    renderStatus(await response.json());
  } catch (error) {
    showSummary(`No current status: ${error.message}.`, true);
  }
  setTimeout(refreshStatus, REFRESH_MILLIS);
}

refreshStatus();
