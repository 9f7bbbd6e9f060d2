// Renders /status.json. Data reaches the document only as text nodes and numeric attributes.
'use strict';

const REFRESH_MILLIS = 2000;
// Above REFRESH_MILLIS plus the 3 s for which the server waits for a frozen peer.
const MAX_AGE_MILLIS = 7000;
// Above the 8 s after which the server reports that its own event loops do not answer.
const REQUEST_TIMEOUT_MILLIS = 10000;
const CHART = {height: 170, left: 40, top: 8, bottom: 148, minSpanMillis: 60000};
const NUMBER_FORMAT = new Intl.NumberFormat('en', {maximumSignificantDigits: 3, notation: 'compact'});

// The time of the last answer, or of the page load before the first one.
let updateMillis = Date.now();
let latestPage = null;
let requestFailure = null;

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

// Leaves equal content in place, so that it stays selected and is not announced again.
function setContent(id, ...children) {
  const replacement = findElement(id).cloneNode();
  replacement.append(...children);
  if (!replacement.isEqualNode(findElement(id))) {
    findElement(id).replaceChildren(...replacement.childNodes);
  }
}

function formatBytes(count) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${(count / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function formatDuration(millis) {
  const [unit, unitMillis] = [['d', 86400000], ['h', 3600000], ['min', 60000]]
      .find(([, length]) => millis >= 2 * length) ?? ['s', 1000];
  return `${Math.floor(millis / unitMillis)} ${unit}`;
}

function createName(row) {
  return createElement('span', 'name', row.name);
}

// Each column is [heading, function from a row to a value or an element, class names].
function drawTable(id, rows, columns, emptyText) {
  const formatCell = value => value instanceof Node ? value : value?.toLocaleString('en') ?? '–';
  setContent(id, rows.length === 0 ? createElement('p', 'empty', emptyText) : createElement('table', '',
      createElement('tr', '', ...columns.map(([heading, , className]) => createElement('th', className, heading))),
      ...rows.map(row => createElement('tr', '',
          ...columns.map(([, getValue, className]) => createElement('td', className, formatCell(getValue(row))))))));
}

function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find(factor => factor * magnitude >= value);
}

// `series` maps each label to a key of the samples. A null value or a missing interval leaves a gap.
function drawChart(id, {history: samples, epoch_millis: end}, series, scale) {
  const width = findElement(id).clientWidth;
  const keys = Object.values(series);
  const maximum = roundUpAxis(Math.max(1, ...samples.flatMap(sample => keys.map(key => sample[key] * scale))));
  const start = Math.min(samples[0]?.end_millis ?? end, end - CHART.minSpanMillis);
  const toX = millis => CHART.left + (width - 2 - CHART.left) * (millis - start) / (end - start);
  const toY = value => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;
  const chart = createShape('svg', {viewBox: `0 0 ${width} ${CHART.height}`, 'aria-hidden': true});
  for (const value of [0, 0.25, 0.5, 0.75, 1].map(fraction => fraction * maximum)) {
    chart.append(
        createShape('line', {x1: toX(start), x2: toX(end), y1: toY(value), y2: toY(value)}),
        createShape('text', {x: CHART.left - 6, y: toY(value) + 4, 'text-anchor': 'end'}, NUMBER_FORMAT.format(value)));
  }
  for (const [millis, anchor] of [[start, 'start'], [(start + end) / 2, 'middle'], [end, 'end']]) {
    chart.append(createShape('text', {x: toX(millis), y: CHART.height - 4, 'text-anchor': anchor},
        new Date(millis).toLocaleTimeString('en-GB')));
  }
  const current = samples.findLast(sample => end - sample.end_millis <= MAX_AGE_MILLIS);
  const legend = Object.entries(series).map(([label, key], seriesIndex) => {
    const steps = samples.filter(sample => sample[key] !== null).map((sample, index, points) => {
      const isContiguous = points[index - 1]?.end_millis === sample.start_millis;
      return `${isContiguous ? 'L' : 'M'}${toX(sample.end_millis)} ${toY(sample[key] * scale)}h0`;
    });
    chart.append(createShape('path', {d: steps.join(''), class: `series-${seriesIndex}`}));
    const value = current?.[key] ?? null;
    return createElement('span', 'legend', createElement('span', `series-${seriesIndex}`, '● '), `${label} `,
        createElement('b', '', value === null ? '–' : NUMBER_FORMAT.format(value * scale)));
  });
  setContent(id, chart, ...legend.flatMap(entry => [entry, ' ']));
}

// Returns the class name and the heading of the banner.
function getVerdict({status, readiness_problem}) {
  if (!status.healthy) {
    return status.problems.some(problem => problem.is_outage) ?
        ['outage', 'Unhealthy: requests fail'] : ['warning', 'Unhealthy: reduced redundancy'];
  }
  return status.problems.length > 0 || readiness_problem ? ['warning', 'Healthy, with warnings'] : ['healthy', 'Healthy'];
}

function drawHealth(page) {
  const [className, verdict] = getVerdict(page);
  findElement('health').className = `banner ${className}`;
  setContent('verdict', verdict);
  setContent('summary', `${page.summary}.`);
  const items = page.status.problems.map(problem => createElement('li', '',
      createElement('b', '', problem.description), ` ${problem.next_step}`,
      problem.command ? createElement('code', '', problem.command) : ''));
  if (page.readiness_problem) {
    items.push(createElement('li', '', `Node ${page.node_id}, which serves this page, is not ready: ${page.readiness_problem}.`));
  }
  setContent('problems', ...items);
  findElement('stuck').hidden = page.status.stuck_keys.length === 0;
  setContent('stuck-keys', ...page.status.stuck_keys.map(key => createElement('li', 'name', key)));
}

function drawRankings({rankings, ranked_shard_count, status}) {
  const isComplete = ranked_shard_count === status.shards.length;
  document.querySelectorAll('.coverage').forEach(element => {
    element.textContent = isComplete ? '' : `only ${ranked_shard_count} of ${status.shards.length} shards`;
  });
  drawTable('backlogs', rankings.channels, [
    ['Channel', createName, 'text'],
    ['Buffered', channel => channel.buffered_count],
    ['Delayed', channel => channel.delayed_count],
    ['Held', channel => channel.held_count],
    ['Takers', channel => channel.taker_count, 'optional'],
    ['Oldest', channel => channel.buffered_count === 0 ? null : formatDuration(channel.oldest_age_ms)],
  ], isComplete ? 'All channels are empty.' : 'Unknown.');
  drawTable('keys', rankings.keys, [
    ['Name', createName, 'text'],
    ['Requests/s', key => NUMBER_FORMAT.format(Math.round(key.requests_per_second))],
  ], isComplete ? 'Too few requests to sample.' : 'Unknown.');
}

function drawMonitoredChannels({monitored_channels: channels}) {
  document.getElementById('monitored').hidden = channels.length === 0;
  drawTable('monitored-channels', channels, [
    ['Name', createName, 'text'],
    ['Buffered', channel => channel.buffered_count],
    ['Oldest', channel => channel.buffered_count === 0 ? null : formatDuration(channel.oldest_buffered_age_ms)],
    ['Held', channel => channel.held_count],
    ['Oldest held', channel => channel.held_count === 0 ? null : formatDuration(channel.oldest_held_age_ms)],
    ['Delayed', channel => channel.delayed_count, 'optional'],
    ['Takers', channel => channel.taker_count, 'optional'],
  ], '');
}

function drawTopics({topics}) {
  document.getElementById('topics').hidden = topics.length === 0;
  const rows = topics.flatMap(topic => topic.subscriptions.map(subscription => ({...subscription, topic})));
  drawTable('subscriptions', rows, [
    ['Topic', row => createElement('span', 'name', row.topic.name), 'text'],
    ['Subscription', row => createElement('span', 'name', row.name), 'text'],
    ['Lag', row => row.lag_count],
    ['Size', row => formatBytes(row.lag_bytes), 'optional'],
    ['Oldest', row => row.lag_count === row.held_count ? null : formatDuration(row.oldest_age_ms)],
    ['Missed', row => row.missed_count],
    ['Partitions', row => `${row.topic.reported_partition_count} of ${row.topic.partition_count}`, 'optional'],
  ], 'No topic has a subscription.');
}

function drawNodes({status, resources}) {
  const createState = node => createElement('span',
      `badge ${!node.up || node.refusal || node.shortage ? 'outage' : node.draining ? 'warning' : 'healthy'}`,
      [node.refusal ? 'no status' : node.up ? 'up' : 'down', node.draining && 'draining', node.shortage && `${node.shortage} full`].filter(Boolean).join(', '));
  drawTable('nodes', status.nodes.map(node => ({...node, usage: resources[node.id]})), [
    ['Node', node => String(node.id), 'text'],
    ['State', createState, 'text'],
    ['Address', node => node.address, 'text'],
    ['Zone', node => node.zone, 'text optional'],
    ['Replicas', node => node.replica_count, 'optional'],
    ['Leaders', node => node.leader_count],
    ['Clients', ({usage}) => usage?.client_count, 'optional'],
    ['State size', ({usage}) => usage && `${formatBytes(usage.state_heap_bytes)} of ${formatBytes(usage.max_state_bytes)}`, 'optional'],
    ['Spare disk', ({usage}) => usage && formatBytes(usage.spare_disk_bytes), 'optional'],
  ]);
}

function drawShards({nodes, shards}) {
  const getState = shard =>
      shard.leader === null ? ['outage', 'no leader'] : shard.healthy ? ['healthy', 'healthy'] : ['warning', 'degraded'];
  const formatReplica = id => nodes.some(node => node.id === id && node.up) ? id : `${id} (down)`;
  setContent('shard-map', ...shards.map(shard => {
    const [className, title] = getState(shard);
    return Object.assign(createElement('span', className, String(shard.id)), {title});
  }));
  drawTable('shards', shards, [
    ['Shard', shard => String(shard.id), 'text'],
    ['State', shard => createElement('span', `badge ${getState(shard)[0]}`, getState(shard)[1]), 'text'],
    ['Leader', shard => String(shard.leader ?? 'none'), 'text'],
    ['Replicas', shard => shard.replicas.map(formatReplica).join(', '), 'text'],
    ['Term', shard => shard.term, 'optional'],
    ['Objects', shard => shard.object_count],
    ['Size', shard => shard.state_bytes === null ? null : formatBytes(shard.state_bytes), 'optional'],
    ['Backlog', shard => shard.buffered_value_count, 'optional'],
    ['Held', shard => shard.held_delivery_count, 'optional'],
    ['Sessions', shard => shard.session_count, 'optional'],
  ]);
}

function drawPage(page) {
  findElement('content').hidden = false;
  setContent('identity', `cluster ${page.status.cluster_id}, seen from node ${page.node_id}`);
  drawHealth(page);
  drawRankings(page);
  drawMonitoredChannels(page);
  drawTopics(page);
  drawNodes(page);
  drawShards(page.status);
  drawChart('rates', page, {requests: 'requests', reads: 'reads', deliveries: 'deliveries', refusals: 'refusals'}, 1);
  drawChart('latencies', page, {p50: 'commit_median', p99: 'commit_p99', [`WAL sync p99 of node ${page.node_id}:`]: 'sync_p99'}, 1000);
}

// Runs on a timer of its own, so that a request that never ends cannot keep the page green.
function drawAge() {
  const ageMillis = Math.max(0, Date.now() - updateMillis);
  const isStale = requestFailure !== null || ageMillis > MAX_AGE_MILLIS;
  setContent('age', latestPage ? `Updated ${formatDuration(ageMillis)} ago` : 'No data yet');
  setContent('stale-reason', `The server at ${location.host} ${requestFailure ?? 'does not answer'}.`);
  findElement('stale').hidden = !isStale;
  document.body.classList.toggle('stale', isStale);
  document.title = `${isStale ? 'No current status' : latestPage ? getVerdict(latestPage)[1] : 'Loading'} · Lockstep`;
}

async function refreshPage() {
  try {
    const response = await fetch('status.json', {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
    if (response.ok) {
      const page = await response.json();
      drawPage(page);
      latestPage = page;
      updateMillis = Date.now();
      requestFailure = null;
    } else {
      requestFailure = `reports: ${(await response.text()).trim()}`;
    }
  } catch (error) {
    requestFailure = error.name === 'TimeoutError' ? 'does not answer' : `gave no status (${error.message})`;
  }
  setTimeout(refreshPage, REFRESH_MILLIS);
  drawAge();
}

setInterval(drawAge, 500);
drawAge();
refreshPage();
